# A starved primary holds up writes for a schema change

**Still open.** A tester of the `FULLTEXT` fixes found it. Under a load with `OPTIMIZE` and `ALTER TABLE ... FORCE`, on a machine with three to five times as much work as cores,
a schema change and all writes waited for about 28 s, and an orderly restart took 34 s. The logs of those runs were not kept, so what follows is from later ones.

**Cause.** A small table's change is undone after [4 s of its thread's processor time](failover-waits-for-a-schema-change.md), however long that takes by the clock. In that load one `OPTIMIZE` ran for 1.4 s and stood
in the scheduler's queue for 3.6 s, and others held up writes for 12 to 14 s. `SIGTERM` waits for the change's result. A member that starts again serves only once it has run the changes that it has missed, which took up to 37 s while writes went on.
The threads with which InnoDB builds a `FULLTEXT` index in place are not counted at all: a rebuild of 21 MB took 5.4 s of the processor, and no thread had more than 1.8 s.

**Test.** The [script](../../tests/known-bugs/starved-primary-holds-up-writes.py) has the change share a core with four rivals. On a busy machine writes stopped for 26 s, and for 4.5 s without the rivals.

**Why it stays.** No fix was built. A limit by the clock would end the wait, but would fail small migrations on a slow machine, which [are promised to work](../../docs/using/mariadb.md).
A session that prefers the limit can have it with `SET max_statement_time`.
