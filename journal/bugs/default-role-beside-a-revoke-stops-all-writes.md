# SET DEFAULT ROLE beside the loss of that role stops all writes

**Found by** the SQL fuzzer, with seed 2000013.

**Problem.** The statement succeeded on the primary, and failed with 1959 on both replicas. Any account with a role can send it.

**Cause.** The server checks the grant before it offers the statement to the log, and not again. A `CREATE OR REPLACE ROLE` had its turn in between. `REVOKE` and `DROP ROLE` can do the same.

**Fix.** The primary counts the statements about accounts that revoke, drop, rename or replace. If one has ended since a `SET DEFAULT ROLE` began, that is called off with 1213 before it runs.

**Cost.** It gets 1213 even if the other statement was about another role.

**Tests.** `tests/fixed-bugs/default-role-beside-a-revoke-stops-all-writes.py`.
