# A semi-synchronous replica could not read the binlog

**Found by** an independent test of moving in and back.

**Problem.** A stock replica with `rpl_semi_sync_slave_enabled` stopped at the first event.

**Cause.** It asks for the variable `rpl_semi_sync_master_enabled`, and got the primary's. If that exists, even switched off, it expects a header before each event.

**Fix.** `SHOW VARIABLES` at the binlog address leaves that variable out, so the replica replicates asynchronously.

**Cost.** None.

**Tests.** The script of this name in `tests/fixed-bugs`.
