# With a long lease, `member force` always ran out of time

**Found by** an independent test of the log.

**Problem.** With a lease of 30 s or more, each run failed after 60 s.

**Cause.** A member first waits two lease periods, to see that it has no majority. The command's limit was fixed.

**Fix.** The limit grows with the lease, by as much as the members may take. Shortening their wait would have weakened the check against a needless force.

**Cost.** A force that hangs is given up nine periods later.

**Tests.** `fixed-bugs/force-never-ends-with-a-long-lease.py`, which takes minutes.
