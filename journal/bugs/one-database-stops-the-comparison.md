# One database, or a trigger, stopped the store's own sessions

Independent tests of PostgreSQL's members, of users' reports and of moving in each found a case. A missing `local_preload_libraries`, a name in Latin-1 or a login trigger stopped the comparison, and so every backup. A trigger on schema changes kept Synod's functions out of an adopted database.

The store logged in as any client does, with a list of settings to override. Each find was one that the list lacked.

The library now raises the rank of every setting as such a session logs in, so nothing from `ALTER DATABASE` or `ALTER ROLE` applies. It turns off event triggers and the conversion of text, and the store names databases by their OIDs.
`session_replication_role` was rejected, since it leaves triggers that are `ENABLE ALWAYS`. Before version 17 no setting stops those, so the transaction that declares the functions disables them and puts them back.

A table that stays locked still holds the comparison up. Passing over it would need a verdict of "partly compared", on which no backup or copy may be trusted.

The fix has no known cost. Tests: the script of this name, `postgres17-login-trigger-stops-backups`, `event-trigger-keeps-the-functions-away` and `postgres-comparison-reads-every-kind-of-row`.
