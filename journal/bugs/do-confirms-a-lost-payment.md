# `DO pay()` said OK for a payment that was rolled back

**Found by** an independent check of clients' records against the promises.

**How it showed.** With autocommit on, a deadlock's victim got OK: 761 of 2,362 acknowledged payments were missing in one run. A stock server does the same.
During a switchover, `DO @x := balance()` also said OK and left NULL, having cleared Synod's own 1040 (`do-hides-a-change-of-role`).

**Cause.** The server's `DO` undoes its work after any error, clears that, and says OK. [An earlier fix](do-hides-a-failed-wait.md) raised a list of errors again, and each tester found one more.

**Fix.** The list is gone. `wsrep/src/session/cleared.rs` notes every error, and a `DO` that has a function or a subquery fails with it. Only a program's handler takes one away.
The exception is 1615, after which the server prepares the statement anew and runs it.

**Cost.** `DO (SELECT ...)` now gets 1242 for too many rows. A `SIGNAL` under a `DO` at first [lost its SQLSTATE](handler-misses-a-signal-under-do.md).

**Tests.** `do-confirms-a-lost-payment`, `do-hides-a-change-of-role` and `no-ok-for-lost-work` in `tests/fixed-bugs`.
