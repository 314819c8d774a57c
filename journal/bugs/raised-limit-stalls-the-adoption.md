# A raised limit on the old PostgreSQL stalled its adoption

- **Found by** an independent test of moving a database in.
- **How it showed.** After `max_wal_senders` was raised, the members received WAL and replayed none.
- **Cause.** Recovery pauses there, and only a running cluster restarted its server for that.
- **Fix.** A following member compares the limits too, and restarts its server.
- **Cost.** Nothing.
- **Test.** `tests/fixed-bugs/raised-limit-stalls-the-adoption.py` shows it.
