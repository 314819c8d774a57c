# The dashboard said healthy without a router

**Found by** an independent test of the runbooks.

**Problem.** With the only router killed, status said unavailable and the dashboard healthy.

**Cause.** Only the commands added the router's state to their report.

**Fix.** The dashboard's poll adds it too, by the same code.

**Cost.** Each poll makes one connection to a router that was started from the cluster's folder.

**Tests.** `tests/fixed-bugs/dashboard-is-healthy-without-a-router.py`.
