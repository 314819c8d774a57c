# A replica's failed write in a schema change was taken for a dispute

**How it showed.** `a_replica_loses_no_commit_whichever_write_or_sync_fails` failed in a whole run of the tests, and in one of two runs by itself. Its replica was still applying the test's `CREATE TABLE` when the sync failed.
The statement ended with error 27 there, and with success on the primary. With two members no vote can settle that, so all writes stopped until an operator ruled. Nothing was lost.

**Cause.** A replica already tried a change again if it had failed without effect, and waited if the disk was full. An I/O error that came after the effect fell through to the comparison of results. 0f3f3aec was not tried.

**Fix.** If the primary has succeeded and the replica's errors include a failed read, write or sync, the fault is the replica's own. It keeps its rows aside and is rebuilt.

- Having the test wait for its replica would have hidden the fault, so that test is unchanged.
- A restart, as after a crash in the change, would be cheaper than a rebuild. It was not tried: the recovery relies on the server's own log of schema changes, which is the very file whose write had failed.

**Test.** `a_replica_whose_disk_fails_in_a_schema_change_starts_no_dispute` fails each write and sync of a `CREATE TABLE` in turn. Without the fix it ends in a dispute, with error 3. Its first version tried only the first twelve, and passed without the fix.

**The last copy.** Rows in `diverged-*` come back only by an operator's hand, so the store waited if no donor ever returned. It now only stops, as for any failed write, if the change is atomic and has left the primary's definitions.
Its next start then judges the rows as after a crash. The test also demands that none are set aside as diverged.

**What is left.** They still go there if the change is not atomic, has left other definitions, or has failed twice without effect. Nothing is deleted.
