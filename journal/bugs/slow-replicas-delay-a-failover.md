# Slow replicas delayed a failover beyond the limits of `outrun`

With replicas at a quarter to a half of the primary's speed, a crash stopped writes for 12.6 s after 64 MB on the row store, 11.7 s after a pause on MariaDB, and 1.7 s under steady load.
Each trial has [held since](../scenario-runs.md), but the one under steady load only just, so the [script](../../tests/known-bugs/slow-replicas-delay-a-failover.py) stays.
A fault scenario found the bug.

A profile of the row store's replicas in such a gap showed about 3 s of the processor's time, and nothing done twice after a lost lease. There were four causes.

- **A silent store paced nobody,** so a pause built a backlog at the full rate. It now counts as busy for three periods. One whose connection has closed stops standing, and so still slows nobody.
  The test is the simulator's `readiness::replicas_whose_stores_have_paused_slow_the_primary_for_a_few_periods`.
- **Half of the time was too much** for a primary whose replicas are busy, since they are slower than that. The backlog outlasted 30 s. It now sends for a quarter, as the pacer's
  `a_busy_replica_leaves_a_quarter_of_the_rate_and_one_that_keeps_up_costs_nothing` checks.
- **A search for each row's old image** took 0.7 to 1.1 s. Rows that lie side by side are now read by a scan, which only vouches for them.
  `before_images::one_odd_row_among_thousands_of_neighbors_is_found` checks that a mismatch is still found. No test asserts the speed.
- **The probe for a starved processor** took up to an eighth of what such a store got. It now does no work during a failover. No test pins that.

**Cost.** While all replicas are inside a long transaction, a saturated primary commits half of what it did. If all their stores freeze, commits wait for a quarter of a period at a time, for up to four periods.
In an upgrade, so they do if the only replica's store ends beside an older log node. No format or message has changed.

**Still open.** A store that is starved further takes longer in proportion. With 0.135 of a core the row store has lost its lease while taking over, and no later run chose so low a quota.
