# Promises that the manual had dropped

**Problem.** An independent list of promises compared the manual with that of 0f3f3aec. In 15 places it promised less, and the changelog did not say so, or only in part.

**Choice.** A promise came back if a test or the code shows that it holds. Otherwise it is a known issue.

The tests that are named here were read, and not run again, unless a row says *ran*. What ran used a build of 96ad592f, on two cores of a loaded machine:

- `synod-faults run --seed 2 --episodes 3` on each engine. Every verdict held.
- `synod-faults stories --seed 1`, with 29 faults on the row store, and 11 each on MariaDB and PostgreSQL. Every check held.
- A probe of three row stores, which was not kept.

| Dropped | Now | Evidence |
|---|---|---|
| An insert ID in an open transaction is not provisional | Fixed, and in the manual and the changelog already. So is the rule for counts | `insert-id-shows-an-unchosen-commit.py`, *ran* |
| A full disk allows `DROP TABLE` on MariaDB | A known issue already. The changelog now has it | `full-disk-refuses-a-drop.py` |
| A backup succeeds beside schema changes | The same | `backup-fails-beside-schema-changes.py` |
| A rebuild's transfer resumes after a crash | A new known issue for streams, and in the changelog. Slow links were one already | `donors_without_room_for_a_copy_stream_their_rows_and_a_broken_stream_starts_over` |
| Status answers within 2 s, and when it exits with 1 | Back in the runbook. The time is promised for frozen members, and not for "any state" | `status_answers_though_members_are_frozen`, and `ClusterReport::alarm`. The probe got 0 with one store down, 1 with two, and 1 after 1.6 s with all frozen |
| Waits end within a second of their limits, and 1180 has the ID | Back in guarantee 24. PostgreSQL closes the connection instead | The story `majority-frozen`, *ran* |
| A write within 30 s, and all well within 90 s | Back in guarantee 17, for little data | `WRITE_PATIENCE` and `HEALTH_PATIENCE` under the verdict `Recovers`, *ran* |
| Freshness covers locking reads, declines, the order of commits, and commits that were looked up. "No row matched" and "duplicate key" are agreed | Back in guarantees 10 and 12 | `check/commits.rs` and `check/timeline.rs` under `Fresh` and `Agreed`, *ran* |
| An outcome is not `pending` once the cluster is well, nor `forgotten`, and `synod txn` agrees with every member | Back on the page about IDs | `resolver::settle` under `Outcomes`, and the stories' `check_outcome`, both *ran* |
| A void ID never reads `aborted` or `forgotten` | The page's "final" and "the same on every member" cover the first. The second is a new known issue: MariaDB keeps only 10,000 failed changes | `assert_void_everywhere` in `runbook::disputes`, and `no_change_that_was_dropped_reads_committed` |
| A sickness that leaves no healthy majority causes no failover | Back in guarantee 20 | The simulator's `nothing_happens_when_no_healthy_majority_would_remain` |
| Rate and latency recover from a sick primary within three periods | The figures are back as what the scenario demands, and not as a guarantee. A known issue says when they were measured | `sick-primary` [last held](scenario-runs.md) at f97f5b5e |
| A spoiled list of partitions is found | Back | `a_zeroed_definition_or_a_spoiled_list_of_partitions_is_damage` |
| A crash in a plain schema change costs nothing | Still in the manual. Its exceptions are known issues | `crash-at-the-end-of-an-alter-costs-the-rows.py` |
| A killed restore starts over | Back | `a_restore_that_ends_while_it_writes_the_members_starts_over`, which ends it by an error |
| `--before` refuses an aborted ID | Back | `a_restore_that_fails_says_why_and_leaves_nothing_to_start` |
| `create` refuses an emptied place | Back | `a_place_that_is_empty_or_behind_is_refused_and_the_log_waits_for_the_real_one` |
| `verify` clears what a kill has left | Back | The probe killed one, and the next emptied `--scratch`. No test was found |
| Adoption leaves the backup as it was | Back | `from_backup` in `server/src/adopt.rs` works on a copy. No test was found |
| Adoption names each account that could bypass the log | Back | `an_account_is_named_however_it_could_get_around_the_log` |
| On the row store, a commit under `KILL QUERY` or a deadline gets its true answer | Back | `a_sequenced_commit_gets_its_verdict_despite_kill_query_and_its_deadline` |
| A sequenced commit fails only with 1180 or 1290 | Back | `wait_chosen` in `session/transaction.rs` |
| A client that disconnects loses its locks at once | Back | `a_statement_that_waits_lets_go_of_its_locks_when_its_client_goes`. In the probe, an idle one's row was free in 1 ms |
| The primary's position is exact on PostgreSQL | Fixed, and in the manual already | `postgres-position-lacks-a-commit.py`, *ran* |
| Guarantees 10, 12 and 33 hold on every engine | The guarantees say which of a PostgreSQL replica's reads are strong. A plain error after a commit, and a later `synod_last_commit()`, are new known issues | The manual's own words. Neither was played |
| The known issues have every missed write of a cut-over | A new known issue: `userstat` can be turned off and on between two looks | [Its fix](bugs/cut-over-misses-a-flushed-write.md) admits that, and `Watch::doubt` still only looks from time to time. It was not played |

## Not confirmed

- **Each open bug has a test that is expected to fail.** That is still not so. The known issues mark those that have none, and five of the new lines are among them.
- **The recovery from a sick primary** needs eight quiet cores, so it was not measured again. Nor was `no-better-primary` run on real processes.
- **The times of guarantee 17** have been missed on overloaded machines, as the known issues say.
