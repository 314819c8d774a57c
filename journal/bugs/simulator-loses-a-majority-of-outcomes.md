# The simulator loses a majority's outcomes, and objects to `forgotten`

Found by the simulator, in seed 16145. The checker was wrong, and the system is unchanged.

**How it showed.** "Member 1 calls transaction 23-18 forgotten", in a run that was meant to lose only a minority of disks at a time.

**Cause.** Slots 7 to 10 were chosen with members 2 and 3 of three. Member 1 crashed and skipped past them, and never had their outcomes.

| at | what happened |
|---|---|
| 0.89 s | Member 2's disk is damaged. It loses slots 2 to 10, whose outcomes it has not yet saved. They are chosen, so it keeps its vote |
| 1.00 s | It starts, and reports that it lacks outcomes. It then gets those up to slot 6 from member 1 |
| 1.46 s | Member 3's disk is emptied, while member 2 still lacks those of slots 7 to 10 |

No log node's disk had those IDs then. The [promises](../../docs/guarantees.md) assume that no more than a minority has lost data that it has not yet got back, and here two of three had.
The simulator took member 2 for repaired, since it voted and its store had flushed the rows. It never asked about outcomes. The system did not count member 2 as a copy, and `forgotten` was the only true answer.
Saving outcomes sooner would not close this: the same fault can destroy a file of outcomes, as in [the open bug](aborted-turns-into-forgotten.md), and a commit is promised on no more than a majority.

**Fix.** The checker allows `forgotten` [after just such an overlap](../fault-test-changes.md#outcomes-that-a-majority-has-lost). Making the second loss wait would have moved the faults of other seeds,
and no longer have tested that the rows survive it.

**Test.** `outcomes_may_be_forgotten_once_a_majority_has_lost_them` plays the seed, which fails with the old checker.
