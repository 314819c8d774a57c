# Frequent failovers left PostgreSQL with no successor

On [separate machines](../separate-machines.md), with a fault every 30 s under 8,000 payments a second, the last failovers took 6.6 and 10.4 s. Two members were replaying WAL at once, each for over a minute.

**Cause.** A promoted server begins a checkpoint, and spreads it over `checkpoint_timeout` or about half of `max_wal_size`. Every term ended first. A standby can restart only from a checkpoint that a primary has finished,
so after ten minutes each restart still began at the cluster's first record, 6 GB back.

| Option | Verdict |
|---|---|
| A shorter `checkpoint_timeout`, or a smaller `max_wal_size` | It costs page images all the time, and terms can be shorter still |
| An immediate checkpoint after every promotion | The burst of writes would follow every switchover, just as the clients come back |
| An immediate one if a restart would replay more than `max_wal_size` | Chosen. The operator has set that limit already |

In those logs, a restart point that was behind its schedule wrote 2.7 GB in 5 to 7 s. So a restart should now replay at most `max_wal_size` and one term, unless terms are shorter than that. This was not run on separate machines again.
`postgres::failover::a_new_primary_makes_an_overdue_checkpoint_at_once` waited in vain without the fix.
