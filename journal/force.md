# Going on without a majority

`synod member force` is the one place where a chosen entry can stop being chosen. Everything else in the code assumed
that this never happens, and attacking the command on real processes showed how far that assumption had spread. Six
cluster tests were written first. Five failed for the reasons below. The sixth failed only on a wait of its own, which shows nothing.

| what happened | cause |
|---|---|
| "Safe: every commit up to 1105", from a survivor that held 10. The two full copies were then moved aside | The command went by what a member *knew* to be chosen, not by what it held |
| A new, acknowledged commit read `aborted`, and a lost one `committed` | [Outcomes](outcomes.md) ran ahead of the log beside them |
| A transaction that had been refused was committed, without a word | The best log's unchosen tail is adopted, as in any election |
| Members that had restarted could not be forced | They ignore every Prepare until their survey ends, and it waited for the dead |
| A second recovery, from a member that had missed the first, went on in epoch 10043 after 10101 | Epochs leapt by a fixed 10,000, so IDs could be used twice |

## The decision is one pure function

`Recovery::plan` takes an account from each survivor and returns what the operator is told. The command and the
simulator both call it. Three things in it were not obvious.

- **The store is asked directly.** My first thought was to use the flushed position that the log node reports. But a
  former primary's store does not attach to its log node until its epoch is closed, which takes a majority. The commonest
  survivor would have seemed to have no rows, and been refused.
- **A store that is ahead of the log is no copy.** It will be found to have diverged, and be rebuilt. So a store counts
  only if its last transaction lies on the best log, which the epoch table can tell however much has been trimmed.
- **A majority that answers may be no majority.** Two of three that have both rebooted wait for the third for ever.

## Refused transactions are named, not dropped

The tail of the best log holds two kinds of transaction that no survivor can tell apart: those that were acknowledged
just before the loss, and those that a later election refused. Cutting the tail would lose the first kind, which is the
usual one, since a member learns that an entry is chosen a moment after it accepts it. So the tail is kept, and its IDs
are printed. Where a survivor's log has seen the later epoch, that log is the best one and the question does not arise.
A deposed primary's store may also have heard of the refusal from a peer. That lives only in its memory, and is not used.

## Epochs that cannot have been used

| option | why not |
|---|---|
| A larger fixed leap | Two recoveries from the same old log still land on the same numbers |
| A random leap | Unique, but the later recovery may land *below* the earlier, whose members then outrank it |
| **The time of day, as a floor** | Chosen. Epochs fall into eras of a million, and a forced era is at least the number of the present second |

The clock is only a floor: a recovery also skips a whole era beyond what the survivors have seen. So a wrong clock
matters only for a second recovery by members that missed the first. The price is transaction IDs with 14 digits before
the dash. The gain, beyond uniqueness, is that any member can tell from two epochs that a recovery lies between them,
with nothing new in the log. The leap first collided with the rule that ignores messages implausibly far ahead: four cluster
tests failed, while the simulator passed because it retries for longer. That rule now counts epochs only beyond the clock's range.

## An attempt that fails

A forced `Prepare` used to end a member's survey at once, and for good. If the attempt then failed, the command said so,
and the operator might bring the missing member back instead. But the kept members were free by then to elect a leader
the ordinary way, on a disk that had been rolled back. A script lost an acknowledged commit like that. The simulator could not,
because its operator never gives up.

Now a member that is surveying promises a forced epoch and goes on surveying. It stops only when that epoch's leader speaks,
which is after every kept member has promised. Waiting for the epoch's record instead would close the last gap, a leader that dies
just then. But a member would have to follow a leader and adopt a survey's log at the same time, and an operator whose leader died at
that point cannot know whether the recovery took effect anyway.

## Members that come back

Moving the absent members' folders aside worked only where the command could reach them, and hid the best copies when
its judgement was wrong. Now it moves nothing. It takes the vote from folders within its reach, since `synod up` would
start them together. A member that returns finds out by itself:

- Its log node sees that the forced log branched off below its own. It moves *all* its files to `diverged-T` and starts
  again. Waiting for a conflict with a chosen entry was not enough: the chosen point is saved lazily, so the last second
  of acknowledged commits looks unchosen after a restart, and would simply have been cut.
- It trims nothing until the leader has compared logs with it. A heartbeat can arrive before any entry, and at first its permission
  to trim was taken, though the positions in it are those of another history. A script showed it; the simulator had not.
- It answers `pending` for every ID until a leader has borne out its log.
- Its store checks its last transaction against the epoch table. Before, a store that came back after the new log had been
  trimmed took its rows for merely old, and deleted them once it was rebuilt.

A divergence with no recovery behind it still stops the node, because a person should look at that.

## In the simulator

One run in three now ends with a lost majority, a recovery and the members' return. At d37b9fe the first 5,000 seeds force 1,433 times,
are refused 60 times for want of a copy, and set 647 logs aside. With the two fixes taken out (`ForceIgnoresHoles`,
`OutcomesAhead`), a seed among the first 200 fails for each. The six cluster tests were all passing when the simulator first ran, and it still
found six more bugs:

| runs that failed | bug |
|---|---|
| 22 of 1,000 | A kept store behind the trimmed log waited for a majority of the *members* to say that they lack an entry. After a recovery most members are dead and have no vote. Only voters count now |
| 9 of 1,000 | A member that had come back served its lost entries to peers until it heard from the leader. Filling checked them against the epoch table; a reader at a hole did not |
| 3 of 2,000 | Outcomes that only the lost members had left a gap that waited for them, until trimming spread it over new commits. Once every voter lacks them they are given up, as far as the forced epoch and no further |
| 2 of 2,000 | I had a returning member look for the forced epoch's record. But if the forced log holds refused entries, the conflict comes before that record, and the member had cut its commits by then. Every piece of a log now names the recoveries in it |
| 3 of 3,000 | The recovery was refused though all was there: a hole in the best log was bridged by another survivor's unchosen entries, which I had not counted |
| 1 of 4,000 | A survivor whose own log had removed it was kept, and the election adopted its higher log, unannounced |

The simulated store has only positions, so the store's own check for lost rows is covered by the cluster tests alone.

## What is left

- Given-up members that are a majority of the old voters, and that run where no kept member can reach them, form a second
  cluster. No protocol can prevent that. When the two meet, the older era gives way and keeps its files.
- If the only copy of the rows is a store that is ahead of every log, the command refuses.
  [A new cluster can adopt that store](bugs/force-throws-away-the-survivors-commits.md).
- A running member whose own log has removed it is given up, even if that log is the highest. It keeps its files.
- An attempt that fails leaves promises of a forced era behind, so the next ordinary election skips eras too. [It costs no member its log](bugs/failed-force-costs-two-logs.md).
- The plan used to believe a log file until a read found it damaged. In seed 2006586 it called a position safe that the survivors could
  never reach. The command now has them read the files that it counts on. That is little if a store can be used, and the whole log if none can.
  A store's own files are still believed.
