# A routine restart of the old PostgreSQL founded the cluster

- **Found by** an independent test of moving a database in.
- **How it showed.** Patroni starts a former primary as a standby of nobody, and then promotes it. Both sides then took payments.
- **Cause.** Each member took that state for the operator's decision.
- **Fix.** Members take over only from a server that `synod cut-over` has closed. They also follow it onto a new timeline, where they used to demand a new adoption. [The decision](../postgres-cut-over.md) has the options.
- **Cost.** One more command.
- **Test.** `tests/fixed-bugs/routine-restart-founds-the-cluster.py` shows it. `postgres-cut-over-leaves-one-writer.py` tries more shapes.
