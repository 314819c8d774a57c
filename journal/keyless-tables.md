# Tables without a primary key

## The problem

They were refused with 1173. Liquibase could not make its own table, mariadb-slap could not start, and half of SQLAlchemy's suite failed.

## The choice

They are now accepted as they are. The server's applier finds such a row by comparing all columns, and changes any one of several equal rows. So members have the same rows in different orders.
The other option was to add an invisible key. That needs the statement rewritten, shows in reflection, and collides with a later `ADD PRIMARY KEY`, which migrations do send.

| Risk | Guard |
|---|---|
| `ALTER IGNORE` keeps the first of two duplicates, and a new `AUTO_INCREMENT` numbers rows in their order | Both are refused once the table has rows |
| A replica computes a virtual column anew before it compares, so one that reads the clock matches no row | Refused, with hashed keys, which are hidden virtual columns |
| Versioning, `FULLTEXT` and `WITHOUT OVERLAPS` have much code here that was written for keyed tables | Refused. Nobody has tried whether they would work |
| A nullable unique integer made a table *exact*, so its transactions ran side by side, though a search locks each row that it passes | Only a table with a primary key is exact |
| The search is quadratic, and a failover waits for it | A transaction's changed rows times the table's rows may be 10 million |

A primary of the last release lacks these guards, so such a table needs format level 4.

The limit is checked at each row, so a hopeless statement fails at once. The table's size is InnoDB's estimate, read once a second, plus the rows inserted since. Without that sum, one transaction could fill a table and then update all of it.
An index earns no credit: each replica picks one by its own statistics, and all rows may have one value in it. So a table of over 10 million rows can only be inserted into or truncated.
The limit was 20 million at first. At that limit, with the last 95 of 200,000 rows, a replica needed 9.3 s on three very crowded cores, so it was halved.

## What needed no change

- **Regrouping** treats such a table as fixed, so its statements are applied late and as they were logged.
- **Lanes** are only advice, and **early commit** knows nothing of keys.
- **A restore** merges versions only in tables with a primary key. **A binlog replica** searches as ours do. `synod tail` gives an empty `key`.
- **The comparison** sums such a table in one statement, and so cannot name a row. Two million rows took 9 s on those cores. At 30 s it gives up, which is a known issue.

`mariadb::rules::keyless` has six sessions write equal rows beside a hot one, with partitions and cascades. It checks a replica that catches up at once, and a restore.

## Other people's software

Each ran once, unchanged, through the router of three members. `synod verify` passed afterwards.

| Program | Result |
|---|---|
| Liquibase 4.28.1 | `update`, `tag`, `rollback-count`, `clear-checksums` and `status` succeeded |
| mariadb-slap, `--auto-generate-sql` with 8 clients | The mixed, write and update loads ran |
| SQLAlchemy 2.1.11, `test/dialect/test_suite.py` with PyMySQL | 1,767 passed and 82 were skipped. Of the other 31, 19 need a cached sequence and 12 `CREATE TABLE ... SELECT` |

## A wrong guess

In an old copy of the server's source, the applier skips the comparison if the table's *first* key is unique and has no `NULL`. We feared that it would then take a wrong row when it searches by another index, and refused a unique key beside a second index.
With statistics that made the replicas choose that index, 10.11.19 read all 900 candidates and took the right one. The rule went, and the case stays in the test.

## A second reading

Someone who had not written this found three bugs.

- **An update in such a table with a `SPATIAL` index stopped both replicas, and so all writes.** The applier got 1032, and found the same rows without the index. That index now needs a primary key, also in `synod check`.
- **So did a cascade through such a table.** InnoDB takes the children in the order of their insertion, which on a replica is that of the commits. Where one child referred to another, the primary deleted both and the replicas were stopped by that key.
  A change is now refused if it can cascade into a table without a primary key to which any key refers. This is judged at each row, so it also covers adopted and renamed tables.
- **The limit on searching fell away with the statistics.** InnoDB's estimate goes back to the one that it last saved when a table is renamed or the server restarts. It then gave 0 for 50,000 rows, and one `UPDATE` changed them all.
  An estimate below 100,000 is now checked by counting, at most once a second. The count stops at 200,000, since other writers may wait for it. Beyond that, or under `LOCK TABLES`, the size of the files stands in, which errs high.
  An estimate of 100,000 or more is still trusted.

Equal rows stayed the same on all members with `FLOAT` and its two zeros, `BIT`, long and compressed values, `GEOMETRY`, collations that equate different bytes, `NULL` in a unique key, prefixes, periods, and stored columns that depend on the session.

The first test passed without the guard that keeps these writes in order, because the server itself marks an update or a deletion without a primary key as unsafe to run beside others. The guard adds only the inserts. A new test reads the order of both from the log.
