# The cluster never took over from a read-only PostgreSQL

- **Found by** an independent test of moving a database in.
- **How it showed.** After step 3 neither side took writes, and nothing said why. It took a serializable default, a missing login or locale, or a crash beside many savepoints.
- **Cause.** Members dropped each error of their question, and `pg_stat_replication` did not show whether they could take over.
- **Fix.** A member pins its isolation, logs each error, and streams only once it has had an answer. It calls itself ready only while its server admits a session in each locale, and `synod cut-over` waits for that before the restart. A standby that has crashed in that way admits nobody, so the command says to promote it and restart it in good order, which is now safe.
- **Cost.** After such a crash the operator must act.
- **Test.** `tests/fixed-bugs/handover-never-ends-on-a-serializable-server.py` shows it.
