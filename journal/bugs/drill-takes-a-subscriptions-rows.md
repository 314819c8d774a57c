# The restore drill took a subscription's rows from the real cluster

**Found by** an independent test of backups.

**Problem.** A restored PostgreSQL cluster ran the subscription of the real one, and took its slot at the next switchover. The publisher sends each change once, so the real cluster never got three rows.

**Cause.** A subscription is a row in a catalog. MariaDB's restore disables events for the same reason, and PostgreSQL's had no such step.

**Fix.** Founding a cluster with existing rows disables all subscriptions. That comes after the sums are taken, so it changes no comparison.

**Cost.** After a real restore, the operator must enable them.

**Test.** `tests/fixed-bugs/drill-takes-a-subscriptions-rows.py`.
