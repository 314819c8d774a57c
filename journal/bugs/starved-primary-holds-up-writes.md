# A starved primary holds up writes for a schema change

A tester of the `FULLTEXT` fixes found it. Under a load with `OPTIMIZE` and `ALTER TABLE ... FORCE`, on a machine with three to five times as much work as cores,
a schema change and all writes waited for about 28 s, and an orderly restart took 34 s. The logs of those runs were not kept, so what follows is from later ones.

**Cause.** A small table's change is undone after [4 s of its thread's processor time](failover-waits-for-a-schema-change.md), however long that takes by the clock. In that load one `OPTIMIZE` ran for 1.4 s and stood
in the scheduler's queue for 3.6 s, and others held up writes for 12 to 14 s. `SIGTERM` waits for the change's result. A member that starts again serves only once it has run the changes that it has missed, which took up to 37 s while writes went on.
The threads with which InnoDB builds a `FULLTEXT` index in place are not counted at all: a rebuild of 21 MB took 5.4 s of the processor, and no thread had more than 1.8 s.

A script had the change share a core with four rivals. On a busy machine writes stopped for 26 s, and for 4.5 s without the rivals.

**Fix.** A small table's change also has a limit of 8 s by the clock. We had rejected that, since it fails a small migration on a very slow machine, and the way round it stopped all writes.
Now a session that allows more has its change [built beside the log](../online-schema-changes.md).

**Test.** `mariadb::schema::builds::a_small_tables_change_is_undone_by_the_clock_too` makes the change wait for a lock, which needs no timing.

**Cost.** Such a migration gets 1969, and needs `SET max_statement_time`.
