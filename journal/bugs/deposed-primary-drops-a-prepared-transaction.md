# A deposed PostgreSQL primary kept aborts that were never chosen

**Found by** an independent test of the life of a PostgreSQL member.

**How it showed.** A primary that was cut off rolled some transactions back, and began a checkpoint. Later it was the primary again. It then dropped an acknowledged `PREPARE TRANSACTION` as stale, on all members.
In `deposed-primary-hides-a-later-commit`, a reader had marked an acknowledged row as dead instead.

**The cause.** The barrier held back only WAL, and trusted the server's write-ahead rule for all other files. But an abort sets no LSN on its page of `pg_xact`. The next primary gave the same numbers to other transactions.
Our own siege, in `postgres::escapes`, missed it because one of its commits was always waiting on that page.

**The fix** turns the default round. A primary's write from shared memory passes only if it comes from a table's buffer. Any other page is copied, and the copy is written once all WAL reserved so far is chosen.
The copy is needed, since an abort may change a page while it is being written. `wal_log_hints` is now pinned: hints do pass the barrier, and only a page's image in the WAL undoes them.

**Not chosen.** Zeroing `pg_xact` beyond the last chosen number at each start would have mended one folder. On the old build the new test also finds unchosen state in `pg_multixact` and `pg_subtrans`.

**The cost** is up to one round of the log for each such page that is written. A member that was spoiled before stays so until it is rebuilt.

**Tests.** Both scripts, and `postgres-deposed-primary-keeps-unchosen-state`, which compares the whole data directory.
