# A binlog replica computed a schema change in its machine's time zone

A tester of the operator's tools found it. After `ADD booked DATETIME DEFAULT NOW()`, a replica on a machine in Japan had every row nine hours off, and no error.

**Cause.** A logged statement names its session's zone, which is `SYSTEM` by default. That is UTC on every member, but a replica takes it for its own machine's.

**Fix.** The binlog server sends `+00:00` in its place, also for records that are logged already.

A tester of this fix found that the server names the zone a second time if the request has used it before, as with `NOW()` earlier in a procedure or a block, and the replica took that one. Both are replaced now.

**Test.** `mariadb::binlog::replicas::a_replica_gets_the_effect_of_each_schema_change` fails without the fix. The replicas of all those tests now run in such a zone.

**Cost.** None. A replica that has such rows must be seeded anew.
