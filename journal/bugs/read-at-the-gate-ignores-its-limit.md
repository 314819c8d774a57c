# A read at MariaDB's gate ignored its time limit and `KILL QUERY`

**Found by** an independent test of answers.

**Problem.** It waited until the primary gave up its term.

**Cause.** The wait looked at neither, and the server's timer has stopped by then.

**Fix.** The gate heeds both after half a second, so a healthy log never turns a late `KILL` into a lost connection. A `SELECT` gets its error. Anything else is closed, since an error would deny work that could still commit.

**Cost.** The limit counts anew at the gate, so a statement can take twice as long.

**Tests.** `read-at-the-gate-ignores-its-limit.py`.
