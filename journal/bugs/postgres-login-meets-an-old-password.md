# A lagging replica let a strong reader in by a password that had been replaced

**The problem.** The server checks a password before any hook runs. The readers' port makes the replica catch up first, but the option `synod.strong_reads` is read only later. A role that was dropped, locked or given a new password
could so log in, and then read the newest rows.

| Option | Verdict |
|---|---|
| Catch up before every login on a replica | A replica without a majority would let nobody in, though ordinary reads need none. Not built |
| Refuse the login if any shared catalog has changed meanwhile | Each `CREATE DATABASE` would fail other people's logins. Not built |
| Refuse it if its own role has changed by the time that the replica has caught up | Chosen. The server already tells each session of such changes, and the second try meets the new role |

The error is 57P03. **What is left:** a lagging replica can refuse a new password or role, and can overlook a revoked `CONNECT`.

Without the fix, `readers::a_replica_that_lags_lets_no_strong_reader_in_...` logged in with the old password.
