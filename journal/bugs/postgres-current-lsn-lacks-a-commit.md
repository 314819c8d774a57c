# `pg_current_wal_lsn()` lacked an acknowledged commit

**Found by** an independent test of PostgreSQL's own tools. A slot that was drained up to that LSN lacked the session's last payment 192 times in 200.

**Cause.** A commit is acknowledged once it is chosen. The server writes it to `pg_wal` later, and these functions go by that.

**Fix.** The library flushes the WAL as the server sets up a call of one of seven functions: those that give the written or flushed LSN, read a logical slot, or advance a slot.

**Cost.** Each such query waits for the log and for a sync of the WAL.

**Tests.** [The script](../../tests/fixed-bugs/postgres-current-lsn-lacks-a-commit.py).
