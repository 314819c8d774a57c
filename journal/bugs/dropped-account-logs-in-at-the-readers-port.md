# A dropped account logged in at MariaDB's readers' port

**Found by** an independent test of rights.

**Problem.** In 20 of 20 rounds it connected after the OK of its `DROP USER`, and read a later commit. So did an old password.

**Cause.** A replica confirmed only before it denied a login.

**Fix.** A replica catches up before it greets, and so before the server looks the account up. After a second the router has gone to another member. A direct login then goes ahead on probation: its session ends if a statement about accounts turns out to have come before it.

Confirming after the password was rejected, since every login just after a `GRANT` would have had to be refused. So was demanding a majority, which would lock the operator out of a member that is cut off.

**Cost.** A round for each login on a replica, and up to a second if that is behind or cut off. Any statement about accounts ends a probation, whomever it concerns.

**Tests.** `dropped-account-logs-in-at-the-readers-port.py` and `dropped-account-logs-in-at-a-cut-off-replica.py`.
