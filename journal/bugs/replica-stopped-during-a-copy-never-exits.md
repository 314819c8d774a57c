# A replica that is stopped during a copy never exits

A tester of the promises found it.

**How it showed.** A MariaDB replica got SIGTERM in the last step of a copy for a backup or a peer. It served nothing and never exited, and `synod member remove` failed after 60 s.

**Cause.** The copy holds the commit order, so queued write sets were not yet claimed, and `Member::stop` returned with work left. For as long as the hold lasted, the appliers could not leave, and the server waited for them.
If it ended, an applier took a write set, was killed by the shutdown, reported a fault and parked. Nobody looked for faults any more, so the server then waited for ever.

**Fix.** When `stop` returns, the appliers have no work: it drops what they have not begun, and waits for the rest. If that would strand a session which waits for its turn, the process exits at once.
And from the closing of the queue to the end of the process, any fault ends it.

**An attempt that failed.** Exiting on a late fault was enough for the tester's script, whose copy ends by itself. With a hold that lasts, the server still hung.

**Test.** `mariadb::maintenance::holdups::a_replica_stops_while_a_copy_holds_its_commits_back`. Without the fix it waits in vain for the exit. No test strands a session.

A tester of this fix found that a replica still hung for as long as the machine's owner kept a table that an applier needed, with `LOCK TABLES` or `FLUSH TABLES ... FOR EXPORT`. The log never closed the owner's sessions.
It now does during a shutdown. The test is `a_replica_stops_while_its_owner_locks_a_table_that_an_applier_needs`.

**Cost.** What was dropped is applied at the next start. An exit at once is no clean shutdown of InnoDB, so that start recovers as after a crash.
