# Operating PostgreSQL: comparison, backups and adoption

## Comparing members that cannot hold still

The runtime compares snapshots at one position. A PostgreSQL primary is always ahead of the log, and a standby can keep a snapshot only by holding up its replay. The first three options were reasoned about, and not built.

| Option | Verdict |
|---|---|
| Hold the replicas' feeds, and leave the primary out | Two members cannot outvote each other, the primary's damage matters most, and a hold delays a failover |
| Build the primary's snapshot from the commit records | It needs a session in each database before the position, and `TRUNCATE` and rewrites ignore snapshots |
| Compare raw pages or their LSNs | The newest are in the buffers, a crash leaves different orphan files, and hint bits set LSNs differently |
| Hash each page's visible rows as they are, and look again at those that differ | Chosen. It is plain SQL, covers `pg_xact` and the catalogs, and holds nothing |

Two looks are not enough: one member can see a queue's page empty before and after a row that another sees twice. With three, each after all have caught up, every member's second look lies between the others' first and third.
The hash includes `xmin`, so a row that comes back is another row. The price is that a page which keeps changing is passed over, though its first change after each checkpoint copies all of it to every member.
The reads also go through the server's buffers. Their cost to a large database was not measured.

## Backups

A base backup held an unknown amount of WAL beyond its position. That did no harm to a rebuild, but a restore would have brought back later commits. The copy's WAL now ends exactly at a saved position.

A restore feeds the archive to a standby with `hot_standby` off, which therefore ignores the limits in the WAL. A single-user server then closes the files, so that `pg_checksums` can read them and the new cluster's roles can be set.
New, restored and salvaged rows are founded by the same function.

## Limits such as `max_connections`

A standby pauses its replay if the primary has a higher limit. Stopping such a member would let one edit take all replicas down, so it restarts with the higher value, and says why. Lowering would need a server that is not a standby first.

## Adoption

Every founder must stop at the same LSN, and the old server must take no write after it. Its clean shutdown was rejected as the signal: a routine restart would found the cluster, while clients went on writing to the old server.
The signal is its restart *as a standby of nobody*. That fences it, and it can still give the last LSN and the WAL to a founder that comes late. Synod's functions need the library, so the first primary adds them.
Checksums are turned on in the copy. That signal proved too weak, and [a command now gives it](postgres-cut-over.md).

In one run of the test, on three cores of a crowded machine, writes stopped for 1.2 s. A large server adds its shutdown checkpoint, and each member's last restart point.

## Clients, tried by hand

Each ran once through the router, on three members of 15.20. The three drivers wrote for 12 s, during which the primary's store was killed.

| Client | Result |
|---|---|
| Django 5.2, with its migrations | 396 writes acknowledged, none missing, one error |
| SQLAlchemy 2.1 on psycopg 3, with `pool_pre_ping` | 395 acknowledged, none missing, no error |
| JDBC 42.5, in batches | 406 acknowledged, none missing, one error |
| pgbench, prepared; and through PgBouncer 1.18 in transaction mode, before and after the kill | No transaction failed, and the balances agreed |
| `pg_dump -j2` and `pg_restore -j2`, after the kill | The copy's dump was the same |

## Versions

The library builds for 15, 16, 17 and 18. On 18, all 47 tests of `postgres::` passed in one run, with the check for blank pages and strong reads.

Later runs on 18 had four failures. One was [a fault in the test](fault-test-changes.md#a-postgresql-primary-that-cannot-write-its-wal). The test of crashes in `forks` missed a file, and two in `escapes` waited in vain for a slot to be read and for a healthy cluster.
Their output was not kept, and their causes were not found. On 18.6 each then passed 13 times, eight of those with eight clusters and twelve busy loops on four cores. The rest of `postgres::` passed there too.

At 7e42de27, after many changes to the library, the three newer versions ran side by side on eight cores of a busy machine. The folders were on tmpfs, so these runs say nothing of a disk.

| Passed | 16.14 | 17.10 | 18.6 |
|---|---|---|---|
| `postgres::`, without the rolling upgrade | 68 of 70 | 68 of 70 | 68 of 70 |
| `promises::`, on PostgreSQL | 21 of 21 | 21 of 21 | 21 of 21 |
| `operations::`, on PostgreSQL, of those among 26 that ended in four minutes | 24 of 24 | 23 of 23 | 21 of 22 |
| Cases of 35 scripts, mostly recent ones, in `tests/fixed-bugs`, at their first play | 52 of 53 | 52 of 53 | 52 of 53 |

On 18, `force_says_what_may_be_lost_and_then_goes_on_with_one_member` failed, with twelve tests at once on those cores. The run was cut off before it printed why, and the cause was not found. Alone, the test passed once.

The other failures were the same on each version, and came from their set-up. Two tests in `upgrades` open folders and an archive that were recorded on 15, and Synod rightly refuses those with "the rows belong to PostgreSQL 15".
`slow-login-passes-the-closing-of-postgres.py` looks for its old server in `/usr/lib/postgresql`, which was empty. With a link there to the version's programs, it passed on all three.
The three tests that had once failed on 18 passed. The other scripts were not played.

To run the tests on another version, put its programs first in `PATH`, set `PG_CONFIG`, and have no `/usr/lib/postgresql`. The planted bugs are built while the tests run, so `PG_CONFIG` must still be set then.

## Trying the scrub for false alarms

Two members of 15.20 scrubbed without a pause for five minutes, eight and nine passes. They had a table of 1.02 GiB, which for 150 s was cut back to a few pages on either side of its first file's end, and grown again.
Beside that, over 1,599 statements made, indexed, vacuumed, truncated, rewrote and dropped tables, unlogged ones too, and made and dropped databases. The replica was killed once. There was no alarm, and no pass stopped early.
Four bytes were then spoiled in the table's second file, and the next pass named that page. Power cuts were not tried.
