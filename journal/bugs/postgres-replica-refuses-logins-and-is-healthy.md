# A PostgreSQL replica refused every login, and status said healthy

**Found by** an independent test of PostgreSQL's members, and by another of its commits.

**Problem.** A replica that started beside an open transaction with over 64 savepoints gave 57P03 until that ended.

**Cause.** A standby takes logins only once it knows all open transactions, and the WAL does not list so many. Status went only by how far the member had replayed.

**Fix.** The tap tells the store whether the server takes logins. Until it does, status and `/health` say so. The member still stands, since its promotion works.

**Cost.** The replica still serves nobody meanwhile, as a stock standby. Whatever waits for a healthy cluster now waits for that transaction.

**Tests.** `tests/fixed-bugs/restarted-replica-refuses-logins-but-is-healthy.py`, `tests/fixed-bugs/postgres-replica-refuses-logins-and-is-healthy.py`.
