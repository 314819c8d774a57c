# A replica that waited was said to catch up

**How it showed.** Status described a replica that waited at a dispute, or for the result of a schema change, as "catching up, 0% done". Who found it was not recorded.

**Cause.** Every replica that lagged by a lease period was taken to catch up.

**Fix.** Status names the wait, if that member has stopped at a disputed record, or has all that the primary had when it began the change that it runs.

**Test.** `outages::status_says_what_a_replica_waits_for`.

**Cost.** None.
