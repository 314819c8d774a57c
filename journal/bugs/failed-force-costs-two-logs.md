# A force that failed cost two members their logs

`synod member force` failed, and the operator brought the missing members back. Two of five then set their whole logs aside, for one transaction that was never chosen.
It was known before, and a reviewer of the journal showed it at da5c29de.

The next ordinary election had to go above the epoch that was tried, and so skipped eras. Any such leap in a log was taken for a recovery. But a recovery always has the first
round of its era, and an election above it never does. So only a leap to a first round now counts as a fork. Logs of earlier builds need no change.

The test is `forcing::a_force_that_fails_costs_nobody_its_log`.

**Cost.** None. Once that leap has left the epoch table, after 1,024 elections, it counts as a recovery again, for a member that has been away since before it.

A second reading looked for a real recovery in a later round. Each try takes a new era and its first round, in da5c29de too.
