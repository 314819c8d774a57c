# A replica that is stopped during a copy never exits

A tester of the promises found it.

**How it showed.** A MariaDB replica got SIGTERM in the last step of a copy for a backup or a peer. It served nothing and never exited, and `synod member remove` failed after 60 s.

**Cause.** The copy holds the commit order, so queued write sets were not yet claimed, and `Member::stop` found nothing to wait for. The server then killed the copy's session, which ended the hold.
An applier took a write set, was killed too, reported a fault and parked, as it does after any fault. Nobody looked for faults any more, and the server waited for that applier.

**Fix.** From the moment that `stop` closes the queue until the process ends, a task waits for a fault and then exits. So it does not matter what has held the work back, or which thread fails.
Dropping the queue instead would have stranded any session that waits for its turn behind it.

**Test.** `mariadb::holdups::a_replica_stops_while_a_copy_holds_its_commits_back`. Without the fix it waits in vain for the exit.

**Cost.** Such a stop exits with 0 but is not a clean shutdown of InnoDB. The next start recovers as after a crash, and applies the write set again.
