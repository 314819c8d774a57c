# `synod txn` failed after a bulk load

**Found by** an independent test of the second fixes to transaction IDs.

**How it showed.** After a load of 200 MB, over a link of 100 Mbit/s, the command could not look up the newest payment, and blamed the voters.

**Cause.** [An earlier fix](txn-calls-a-failed-change-committed.md) had it download the last 10,000 records, oldest first, within the time limit of one request.

**Fix.** It searches backwards, in steps that grow from one record. After a second it asks the stores, and if none can tell, it goes on from where it was. A store is believed once it is past the last position at which the transaction may lie.

**An option that lost,** without a trial: ask the stores first. One that passed a failed change before its upgrade does not list it, so the log is the better witness.

**Cost.** An old ID takes up to a second of downloading. On a slow link the stores decide more often.

**Test.** That script in `tests/fixed-bugs`.
