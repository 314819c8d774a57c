# Exact snapshots on MariaDB

A plain read on MariaDB could show a commit without an earlier one, and so a credit without its debit.
[The fault harness found it](mariadb-faults.md#snapshots-that-never-were), a stock server does the same, and for a while the checker
allowed it. Now each snapshot is a prefix of the log, on an unpatched server and by default, and the checker is strict again.

## The cause

InnoDB takes a snapshot by reading the next transaction number, and then walking a lock-free list of the open transactions. Nothing
stops commits meanwhile. It can list one as open, and find a later one gone. The more are open, the longer the walk.

So the test opens 600 idle transactions. Sixteen writers count up and note the position of each commit, and nine kinds of read must each
show a prefix. On the old library it took 4 s to fail, in four runs of four, with 1 to 18 wrong reads in about 500 for every kind. All but one
were on the primary: a replica merges transactions, and so commits less often.

## Who waits

The first idea was a shared latch, which commits would take exclusively. At the target rate commits run about half of the time, so half
of all reads would wait. But **one** commit during a walk does no harm, since the snapshot is a prefix with it and without it. It takes two.

So a reader only adds itself to one of two counters, by the parity of the number of commits. A commit waits for those who began before
the previous commit ended, as in read-copy-update. Readers never wait, and nobody is counted while waiting for a lock or reading rows.
A sequence lock would spare commits too, but a snapshot that failed its check cannot be closed from outside InnoDB.

## Finding the moment

That needs a hook on both sides of the walk, which is deep inside a transaction's first plain read. Only the last of these was built:

| option | against |
|---|---|
| Guard only `START TRANSACTION WITH CONSISTENT SNAPSHOT` | It mends dumps, and leaves every `SUM` wrong |
| Guard from a statement's start to its first row | A lock wait or a long scan would hold up all commits |
| Take the snapshot at `BEGIN`, or when the audit plugin hears of a table | Too early. A client that locks a row and then reads would miss what it had waited for. The event does not tell `LOCK IN SHARE MODE` from a plain read, nor whether a trigger will read |
| Hold InnoDB's two transaction counters apart, on which a new walk spins | They are not exported, and it does not stop a walk that has begun |
| Redirect `lf_hash_iterate` in memory | That patches the server's code, and the number is read before it is called |
| **Subclass InnoDB's tables, and take the snapshot just before a plain read starts** | We must follow InnoDB's rules for which reads are plain, and know two fields of one structure |

[`sys/handler.rs`](../crates/engines/mariadb/wsrep/src/sys/handler.rs) hard-codes no place in a method table. InnoDB's methods are not exported, but
Aria's are, and so is its table, in which they are looked up by name. If anything is not as expected, the server does not start.

The check of the structure's layout looks only at which fields are null, so one more function in the wrong place would pass it, and the first read would
then call the function that shuts InnoDB down. So that field is never called until the server has been seen to call it for
`START TRANSACTION WITH CONSISTENT SNAPSHOT`. Each start tries that, two plain reads and a locking one. Refusing every release that we have not read
would be simpler, and would stop a cluster for each security update.

To check the rules, 58 statements ran at three isolation levels, with a debugger noting each walk and whether it was guarded. They
covered joins, index merges, partitions, cursors, triggers, `HANDLER` and `LOCK TABLES`. At `REPEATABLE READ` each was also followed by another
session's commit and a read, on the old library and the new, to see whether it had fixed the snapshot. That found three things:

- At `SERIALIZABLE` with `innodb_snapshot_isolation`, any first statement takes the snapshot, and not only a plain one. That is now guarded.
- `MATCH ... AGAINST` reads the full-text index under snapshots of its own. The rows that it returns are still the transaction's.
- `SELECT * FROM` a sequence now fixes the snapshot, which it did not. From the source, so does the first `SELECT NEXTVAL()` after the server
  has opened that sequence. We found no safe way to tell a sequence from a table.

The query cache takes snapshots too, so it must now stay off.

## Results

| `returning-primary`, first half, with the strict checker | reads | not at one position |
|---|--:|--:|
| before | 31,838 | 62 |
| after | 35,148 | 0 |

The machine was shared, at a load average of 50 to 90, and has no instruction counter. Runs in turn differed by a factor of two, so an old and
a new server, of one member each, ran **at the same time** on the same four cores. These are medians of five runs of sysbench of 3 s, with 32
connections for point reads and 32 for updates of one row:

| | before | after | commits that slept for a reader |
|---|--:|--:|--:|
| the server's CPU for a read | 45.9 µs | 46.6 µs | |
| for an update | 130 µs | 128 µs | 1 of 109,476 |
| both at once: reads and updates a second | 7,504 and 5,438 | 7,008 and 5,395 | 0.9% |
| the same, beside 1,000 idle transactions | 3,483 and 4,166 | 3,344 and 3,596 | 8% |

Only the last line's 14% is beyond the noise. There the walks are long and the cores are overbooked, and a reader that is preempted in its
walk holds up commits until it runs again. `synod_mariadb_snapshot_waits_total` counts those waits. The full rate was not measured again.
