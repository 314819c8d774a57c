# `synod up` ran the database owner's function as a superuser

An independent test of rights found it. The owner of `postgres` put `public` first in that database's `search_path`, with a `synod_txn_id()` of its own. The command's `psql` pinned no setting.

It now logs in with the store's options, and has the library [ignore stored settings](one-database-stops-the-comparison.md). An adoption gives the same options to the old server.

`synod load` had the same mistake, and a pinned path cannot mend it, since the owner of `public` can replace the tables there. As a superuser in an ordinary role's database, it now works in a schema of its own and looks nowhere else. That is the only cost.

Tests: the script of this name, and `postgres-own-sessions-run-nothing-of-a-users`.
