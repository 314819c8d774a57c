# Replay cancelled lookups and waits on a PostgreSQL replica

**The problem.** `synod_txn_status()` and `synod_wait()` ended in 40001 on a busy replica, which failed the scenario `stale-primary`.

**The cause.** The statement holds a snapshot while it waits. Replay stops at the first record that prunes a row which that snapshot could see, and cancels the statement after 200 ms.
A `synod_wait` thus held up the very replay that it waited for.

**The fix.** If the call is the whole statement, and the session has no other snapshot, it clears its `xmin` for the wait. It also lets go of the lock on its virtual transaction ID, which is what replay waits for if it has found the snapshot already.

A procedure or a setting would need no snapshot, but clients would then need other SQL than on MariaDB. Keeping old row versions on the primary would lengthen the chains of the busiest rows.

**What is left.** A replica that is over 200 ms behind cancels at once, and can hit the microseconds in which the statement is parsed. The same holds for `SELECT 1`.

Without the fix, the lookup in `a_wait_or_a_lookup_on_a_replica_neither_holds_up_replay_nor_is_cancelled_by_it` got 40001.
