# `verify` passed a backup that it could not compare

**Found by** an independent test of backups.

**Problem.** A PostgreSQL backup lacked a payment, and a transaction with 70 savepoints was open at its position. `verify` could take no sums there, warned, and exited with 0.

**Cause.** The comparison gave `Ok(false)` for "not compared", and its callers looked only for an error.

**Fix.** It has three named answers. A comparison that was due and did not happen fails `verify`, and keeps `prune` from dropping anything.

That alone failed sound backups too, as `backups::a_position_is_restored_at_which_a_standby_admits_no_session` showed. So PostgreSQL's rows are now summed only after recovery has ended all open transactions.

**Cost.** Recovered rows cannot replay any further. So a PostgreSQL backup that is compared with an older one is fetched twice.

**Test.** `tests/fixed-bugs/verify-passes-what-it-could-not-compare.py`.
