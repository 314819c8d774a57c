# The closed server took a write through `PUBLIC`

**Found by.** It was a known issue.

**Problem.** After a restart, the cut-over's own account could write whatever was granted to `PUBLIC`.

**Cause.** The closing took away only that account's global privileges. The grants of `PUBLIC`, those of the anonymous user on a database, and later ones to the account itself stayed.

**Fix.** All those rows get a prefix before their user's name, which the reopening takes off. That comes after the last comparison, which would take it for a difference.

**Cost.** None was found.

**Tests.** `tests/fixed-bugs/closed-server-takes-a-public-write.py`, and `account-changes-open-the-closed-server.py` beside it.
