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

**A try to break it,** by somebody else, on three members of 15 with one replica's replay paused. The login was refused after each of these: a new or removed password, an expiry, a renaming, a limit of no connections,
a role that was dropped and made again, a direct update of `pg_authid`, and a change in a subtransaction. So it was if a `VACUUM FULL` of that catalog or 500 new tables followed the change, with a `statement_timeout` of 100 ms,
after a lag of 12 s, and if the primary crashed meanwhile. A change that was rolled back refused nobody. Neither `SET` nor `ALTER ROLE` can turn the option on later. No old password got in.

Two more things are missed, which `postgres-login-meets-older-rights.py` plays. A role's new setting is one. The other is a revoked membership that the login names in `-c role`: that session read the newest rows with the revoked role's rights.
Without that option it was denied.

Some refusals are needless. While another role was made and dropped without a pause, 30 of 300 logins got 57P03. So did one behind 500 new tables. Beside updates, and beside temporary tables, none of 300 did.
