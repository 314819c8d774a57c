# A strong read could fall behind a schema change after a failover

**How it showed.** Only by reading. A strong read does not wait for a schema change that ends the log, while that change's epoch is in force. For a moment after a failover a replica could still
take the old epoch for the one in force, and give the position before a change that another member had run and shown. Who found it was not recorded.

**Cause.** The epoch came from the member's own view of the lease, which may be late.

**Fix.** From format level 3 on, [no member passes a change](denied-role-granted-by-switchover.md) until something follows it in the log, so the case cannot arise. Below that level it still could.
A read now goes by the epoch of the leader that has confirmed it.

**Test.** None fails without the second part: no way was found to delay a store's view and not its confirmations. `mariadb::schema::provisional` has the tests of the first.

**Cost.** Beside a log node that is too old to name that epoch, a strong read waits for a running schema change, and may get 1205.
