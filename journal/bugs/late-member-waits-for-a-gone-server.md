# A late member waited for an old PostgreSQL that was gone

- **Found by** an independent test of moving a database in.
- **How it showed.** A member that was down in step 3 never joined its serving peers.
- **Cause.** It asked only the old server, and never the log.
- **Fix.** It takes the point from the log's first entry. If its replay cannot get there, a peer rebuilds it.
- **Cost.** Such a member waits 10 s for the old server first.
- **Test.** `tests/fixed-bugs/late-member-waits-for-a-gone-server.py` shows it. `postgres-cut-over-leaves-one-writer.py` tries more shapes.
