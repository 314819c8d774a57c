# A restore of PostgreSQL hung at some positions

**The problem.** In the outside check, one `synod restore --position` gave no answer in 300 s. Its output was not kept.

**What was tried.** Positions at a checkpoint, at a switch of segments, inside a record of 20 MB, inside `CREATE DATABASE` and around three changes of primary were all restored. So were 185 positions, at random and at
the forks, of 70 s of payments, schema changes and killed primaries. Reading the code gave two that hang, and both did.

| The transaction that is open at that position | Why no session came |
|---|---|
| It has locked a catalog that each login reads, as `VACUUM FULL` does, or a vacuum that truncates it | A standby holds such a lock until it replays the transaction's end |
| It had written in over 64 subtransactions at the last checkpoint | The checkpoint's list of transactions is then incomplete. The hang outlasts the commit, until the next list 15 s later |

**The cause.** The restore logged in to its standby to ask how far that had replayed. But no more WAL comes to such a standby, so it waited for 30 minutes and then failed. The copy that an adoption begins with did the same.

**The fix.** Both read the position from the memory that the tap writes. Only the sums for comparing two backups need a session. They wait 10 s for one, and the backup is otherwise reported as not compared.

**It is not proved that the outside check met one of these.** Its workload has few savepoints, but drops databases, after which a vacuum may truncate a shared catalog.

Without the fix, `backups::a_position_is_restored_at_which_a_standby_admits_no_session` and the test in `adoption` each gave up on their command after 180 s.
