# One kill in a migration cost every copy

A crash at the end of an `ALTER TABLE` beside foreign keys costs that member its rows, so the primary waits until a replica is past the last such statement. It did not wait under
`LOCK TABLES`, for the sake of dumps, nor if no replica was running. One kill of all stores could then find each of them in one, and all set their rows aside.
It was known before, and a reviewer of schema changes showed it at da5c29de.

Now only `DISABLE KEYS` and `ENABLE KEYS` are let through. Any statement that a crash can split needs another store that runs, is past the last such statement, and has rows from which
the log can go on. Without one it gets 1205. A cluster of one member is exempt, and so is one whose log is whole, since that can make the rows again.

The test is `mariadb::schema::last_copy::a_change_that_a_crash_could_split_is_refused_unless_another_copy_is_safe`. The sweeps beside it kill the stores at the syncs of a change, at once and in turn.
They take every few syncs, and each of them with `SYNOD_TEST_EVERY_SYNC=1`. The sweep of a migration also passes without this fix.

It costs availability. While no replica runs there is no `GRANT`, view, `DROP DATABASE`, or `ALTER TABLE` beside foreign keys, and each attempt holds other schema changes up for five seconds.
Under `LOCK TABLES` such an `ALTER TABLE` gets 1205 if the replicas are over two seconds behind. Each schema change asks its log node one more question; that was not measured.

An attack loaded a dump with foreign keys, partitions, views and triggers into an adopted cluster of three, and altered it: with all members, with one down, and after a failover. Nothing was refused.
A `DISABLE KEYS` in a session that would make it copy the table gets 1235.
