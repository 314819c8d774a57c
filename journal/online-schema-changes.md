# A long `ALTER TABLE` is built beside the log

## The problem

A schema change held the commit order while it ran, and replicas ran it after the primary. So a change of a large table was undone after a second, and Alembic could not add an index to 1.5 million rows.
With the limit lifted, all writes stopped for the whole change, and [a failover waited as long again](bugs/failover-waits-for-a-schema-change.md).
The manual's way out, `pt-online-schema-change`, was worse beside foreign keys. After its swap the limit undid its `ALTER` of the child, the key stayed on the old table, and every new payment failed.

## The design

The statement is logged twice. The first record gets a void result with the code 9001 as soon as the server has checked the statement and is about to read rows. Each replica then begins the same statement on one applier, and stops before the swap.
When they are ready, the primary logs it again as an ordinary change, and each member only swaps.

A build is therefore only a cache. A member without one runs the whole statement at the second record, and so do a restore and a binlog reader. Nothing new is stored, and a crash needs no new recovery.
The primary asks the other stores' ports whether they are ready. A wrong answer costs time and nothing else.

| Option | Why not |
|---|---|
| A shadow table with triggers, as the tool has | It writes every row through the log again, and needs a second change for each child's foreign key |
| Only the successor builds, while the change holds the order | That mends the failover, but all writes still stop |
| Each member adds the index by itself, outside the log | The members differ meanwhile, and a unique index would refuse rows on one member only |
| Moving any change beside the log once it has run for a while | The path of a small migration would depend on how busy the machine is. The table's size and the session's limit decide instead |

None of these was built.

## What the server made hard

- **Priority.** The server refuses to `KILL` a logged change, and ends the process if two threads with priority want one table. A building thread has `wsrep_on` turned off, which removes both.
  An applier that needs a build's lock then kills the build, and that member runs the whole statement later. The prototype planned a function for cancelling, which is not needed.
- **Copies.** The prototype built only what InnoDB does online. A copy fits the same scheme, and keeps writers only from its own table. But its foreign keys are in force while it is half full, and each member has copied other rows.
  So it locks its parents against writes too. It is undone once sessions have waited for a second, which keeps the old protection for a busy table.
  One that drops a foreign key is never undone for that, since this is the tool's statement.
- **Waiting makes a rebuild's swap longer.** InnoDB applies what was written since the build's end while the table is locked. In the prototype a wait of 7 s at 5,000 payments a second made a swap of 631 ms.
  The function that applies it is not exported. So a rebuild now waits inside that function, at the last block of InnoDB's file, and goes on whenever a block is added.
- **IDs.** A lookup would call the first record `committed`, even if the build was lost. Nobody is told that ID, and a statement whose ID was asked for beforehand is not built.
- **Partitions** are left out. Each is a build of its own, and the server's recovery leaves such a change half done, which a power cut would now do to all members at once.

## What was tried

A script altered a parent and its child in turn for 150 s, by index, rebuild and copy, beside two payers whose deletions cascaded. It killed a store 30 times, 15 of them between the two writes of the change's marker.
159 changes were acknowledged, and 19 lost their connection. None of 3,695 payments was lost, every acknowledged column was there, no member was rebuilt, and `synod verify` passed.

`bench/schema-change` measures the longest gap between payments. On three crowded cores, with 400,000 rows and 500 payments a second, one run gave 81 ms for an index and 131 ms for a rebuild.
On 32 cores, before early commit, with 10 million rows and 5,000 payments a second on that table, one run of each gave:

| Change | Took | Longest gap | Taken by the host, of all cores |
|---|--:|--:|--:|
| `ADD INDEX` | 19 s | 98 ms | 108 s |
| `FORCE` | 22 s | 373 ms | 2 s |

To see a rebuild wait, we stopped one replica's building thread, beside about 4,500 updated rows a second. A rebuild of 10 s then went on reading a block every second or two, as designed. Its swap was not timed.
One of under 2 s had no block to stop at, so it waited at its end for 24 s, and its swap held up writes for 661 ms.

## A second look

Scripts then tried to break builds on three members, with early commit and regrouping. They and a reading found three bugs: [a cascade slipped into a build](bugs/cascade-slips-into-a-build.md), which made the members differ,
[a standby counted](bugs/a-standby-counts-for-a-build.md), and [an emptied table could not be built](bugs/an-emptied-table-could-not-be-built.md). In all of the following, the members stayed the same.

| Trial | What happened |
|---|---|
| 495 rebuilds and copies, with a stream of `KILL` that began near their end | 234 succeeded and had their column. 175 got 1317 and 86 lost their connection, and none of those had it |
| The primary is cut off in a build, and commits a duplicate that is never chosen | No 1062 told of that row. The statement got no answer in 100 s. Since a deposed primary that is stuck behind the fence restarts, it loses its connection after 11 s |
| A full disk, for an index, a rebuild and a copy | A replica loses its build, and runs the statement once it has room. On the primary the statement fails, and writes go on |
| A power cut on a replica, at every eleventh disk operation of those three | It kept its rows. `a_power_cut_inside_a_build_costs_no_rows` takes longer steps |
| Duplicates and `NULL`s that come and go, under a new unique key, primary key or `NOT NULL` | The statement succeeds, or gets 1062 or 1138 |
| An open transaction removes a parent's key while an unchecked foreign key is built | Its commit gets 1213 |
| `NOW(6)` as a default, `FULLTEXT`, versioning and `ORDER BY`, while a trigger writes the table | A restore across all 22 builds had the same rows, and so had a stock replica of the binlog. `RAND()` and a new `AUTO_INCREMENT` are refused |
| Level 3, with and without a member of the last release | Nothing is built, and the changes succeed |

`synod tail` shows such a statement twice, which the manual now says. A power cut on the primary was not tried.

Each start now proves the numbers of the hints and locks, on a temporary table. The server only copies such a table, so the bits for a new index and the place of `inplace_alter_table` are left to the tests.

## Wrong guesses

- We took the numbers of the hints that end a copy from memory of 10.11. Release 10.11.19 has one more in between, so each success was taken for a failure. The check before the swap refused it, as it should. The end is now a hint whose number is decades old.
- The bits for a new index were one off too, so `DROP INDEX` was built and `ADD INDEX` was not. The test now counts the builds.
- We moved the start of the time limit to the build. An existing test showed that the limit also bounds the wait for the table's lock, so it went back, and a build lifts it.

## Cost

Other schema changes wait for the whole build. A switchover cancels it. Each member needs the room and the processor at the same time, and a replica has one applier less.

## A third reading

It found that [writes could overtake each other under a new unique key](bugs/a-new-unique-key-orders-no-writes.md), and that [the look for a first row had no limit](bugs/an-emptied-table-could-not-be-built.md#the-look-had-no-limit).
