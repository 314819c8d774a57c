# A long ALTER TABLE waited for a standby

**How it showed.** With a standby's log node frozen, a build on 1,000 rows had not ended after 12 s.

**Cause.** The primary waits until the replicas have built the change, and asked every member. A standby's finished build could also have stood in for that of a member that can take over.

**Fix.** It asks only full members. The test is `a_build_does_not_wait_for_a_standby`. Its first version held a table lock on the standby, and passed without the fix too.

**Cost.** A standby that has not finished its build lags until it has.
