# A lookup left the locks of a running statement

**Found by** an independent test of lookups.

**Problem.** On the row store and MariaDB, a lookup said `aborted` while the transaction waited for a lock, or for its client to read. It kept its locks, and the retry got 1205.

**Cause.** On the row store, only an idle session noticed the lookup. On MariaDB the session was killed, but the server tells InnoDB of a `KILL` only if the killer has `wsrep_on`, and ours does not. So its wait for a row went on.

**Fix.** On the row store, the task that watches sessions' time limits ends one that has been aborted for a second, as `KILL` does. On MariaDB the provider tells InnoDB itself, after the `KILL`.

**Cost.** Such a client loses its connection without the error 1927.

**Tests.** `tests/fixed-bugs/lookup-leaves-the-locks-amid-a-statement.py`.
