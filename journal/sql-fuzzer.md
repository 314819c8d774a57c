# Random SQL against a whole cluster

Decided on 2027-01-05, and it holds: SQL is drawn from a grammar with weights that each seed picks, and judged by marks that only one statement writes.

**The problem.** The fault runs passed on 4d1d0fb while a nested `atomic()` of Django's made members differ. They send a few kinds of SQL on
long-lived connections, and that bug needs a connection's first write. Each such case had been found by somebody who thought of it.

## What says that an answer is right

| | sees | costs | |
|---|---|---|---|
| `synod verify` at the end | members that still differ | nothing | It shares the system's mistakes, and a rebuild or a later write hides a difference |
| a stock server that is sent the same | every wrong row | one client at a time, and no faults | [The row store is checked so](sql-against-mariadb.md). Races and failovers are what matter here |
| a model of all tables | the same | a second SQL engine | |
| **marks, and members against each other** | lost, kept and split transactions, false IDs, and any difference | a model of 160 lines | It misses a wrong value that all members share |

A mark is a row, or a name, that one statement writes. The model needs only to know which statements begin, end and undo, so the grammar
tags each with its role, and everything else may be any SQL at all. Comparing members is not enough alone: on 4d1d0fb both replicas
copied the primary within two seconds, and all were then equal. So rounds are short, and **every warning of a store is a finding** unless
a short list explains it. With a list of bad warnings, the checks that were added on the same day would have gone unheard.

## What it finds on 4d1d0fb

Seeds 1 to 60, six at a time, on a machine with twice as much work as cores. All 60 failed, 46 of them in the first round. Times are from
the first statement to the verdict. The grammar has changed since, so the same seeds now draw other SQL.

| | seed | after | shown as |
|---|--:|--:|---|
| a connection's first write is rolled back to a savepoint | 34 | 6.5 s | a replica has a mark that was rolled back |
| a malformed write set, which holds its own `ROLLBACK TO` | 44 | 12.2 s | both replicas fail to apply it, and rebuild |
| `SKIP LOCKED` with no lock wait | 23, and six others | 7.6 s | the primary lacks a mark that was acknowledged |
| an ID that reads `aborted` after a commit | 34 of the 60 | | the ID and the marks disagree |

The grammar has savepoints, temporary tables, `SKIP LOCKED` and a lock wait of zero as separate alternatives, and none of these cases whole.
I had read the cases, though, and tuned the fuzzer until it met the third.

## What it found that nobody knew

Within an hour, on the commits that followed. The first two are probably the sightings that had never been reproduced.

- **A row that only the primary has.** At `READ COMMITTED` the server undoes a duplicate on `UNIQUE ... USING HASH` by a deletion that it does not log,
  and a foreign key can refuse that deletion, or cascade from it.
- **Requests that hang.** An idle session that had copied into a temporary table held up a schema change, and so all writes.
- **An acknowledged transaction on no member.** A schema change aborted it while it prepared a `SELECT`, and the server dropped the error. Members
  were equal, so only the marks could show it. It is on 4d1d0fb too: 8 of 1,351 tries in a loop.
- History partitions that each member adds by itself, a `?` in a prepared trigger, and a hash key on a partitioned table.
- Several mistakes in that day's own fixes, of which two stopped all writes.

[Known issues](../README.md#known-issues) has what is left. Until [many more seeds are clean](#at-c73c8a10), CI runs the fuzzer only on the row store.

## Where it stands

Fresh seeds on MariaDB, with power cuts, on eight machines of eight cores. No run has lasted an hour without a finding.

| commit | seeds | failed | |
|---|--:|--:|---|
| 57b1366 | 591 | 44 | |
| c250bfb | 665 | 104 | About 89 were a needless warning of a new check |
| f9c69bb | 554 | 6 | One was a committed payment's ID that read `aborted`, from a mend of the same day |
| 0993e08 | 739 | 3 | [A cascade](server-crashes.md#a-cascade-that-an-applier-has-not-prepared-for) crashed both replicas. The other two are known issues |
| 40fc5f1 | 702 | 5 | Two stopped all writes, one of them probably through a bug that c842e93 mends. The other four are known issues |
| c842e93 | 220 | 2 | Both were schema changes that left other definitions on replicas. One stopped all writes |

## The wider grammars

At da5c29de they failed 8 of 98 seeds, where the fuzzer's own failed 1 of 125. These seeds ran on MariaDB with power cuts, after the fixes of those findings, three at a time
on a busy machine. That was half an hour, and not the clean hour that CI waits for.

From 50002 to 50065, the 43 seeds that three does not divide ran while the fuzzer and the server's library were being changed. 15 failed:

| seeds | | |
|---|---|---|
| 50014 | The primary crashed at `UNLOCK TABLES` | [Fixed](bugs/second-cursor-under-lock-tables.md). It came with another fix |
| 50027 | A start could not check a `FULLTEXT` index | [Fixed](bugs/partitions-fulltext-index-after-a-crash.md). Searches missed rows |
| 50047 | A commit got 1213, since the server was about to make it without the log | [Fixed](bugs/rows-examined-leaves-a-row-unlogged.md). Members agreed |
| 50020, 50024, 50026, 50030, 50033, 50036, 50039, 50042, 50044, 50045, 50056, 50057 | An `[ERROR]` line of the server, and nothing else | [Excused since](fault-test-changes.md#the-sql-fuzzer-hears-the-servers-errors-and-a-fault-run-its-rebuilds) |

Seed 50047 had an `INSERT IGNORE ... SELECT ... ROWS EXAMINED 7`, as 47000 had at da5c29de, here into a table with a key `WITHOUT OVERLAPS`. Some 2,500 tries by one client did not
repeat it, of which 491 sent that session's statements. It needs an isolation level below `REPEATABLE READ`.

With both fixes, 25 more ran. Only 50333 failed, on one more such line, of an error 1020 that its client had got too. They were
50201, 50203, 50204, 50206, 50207, 50300, 50302, 50304, 50305, 50306, 50308, 50309, 50310, 50312, 50314, 50316, 50317, 50318, 50320, 50321, 50324, 50329, 50333, 50341, 50345.

## At c933f687

Seeds 60000 to 60079 ran on MariaDB with power cuts, four at a time on a busy machine, for 40 minutes. They sent 647,494 requests, and 65 rounds had a power cut. No mark was lost and no members differed. Eight failed:

| seeds | | |
|---|---|---|
| 60041 | The server was about to commit without the log, after `ROWS EXAMINED` | The bug of seed 50047. Members agreed |
| 60017, 60053 | `Cannot add field`, for a `CREATE TABLE` that got 1118 | A false alarm |
| 60024, 60065 | `Foreign key check fail: Operation interrupted` | A false alarm. InnoDB returns that error, and the statements failed with 1317 and 1969. So no row was kept without its key |
| 60055 | A replica closed a session that held rows by `SET @variable = f2(2)` | As documented |
| 60066, 60074 | A primary noticed its dead disk in a power cut, before it was killed | A false alarm |

The last seven are [excused by their causes](fault-test-changes.md#the-sql-fuzzer-excuses-a-line-by-its-cause) since. They were not replayed, as the grammar has changed too.

Seeds 61000 to 61039 then ran for 20 minutes with those excuses. Only 61033 failed, on `DDL_LOG: Failed to write entry`, from a primary whose power was being cut. That excuse now goes by time and not by words.
With it, 61033 was replayed once and found nothing, though the line need not have come again. 61000 to 61003 ran last, with it too. A first start of those four was stopped within two minutes, without a verdict.
So there is still no clean hour.
The run was stopped after 39 minutes, since its build was out of date. By then 39 seeds were clean, and 3000026 had also failed, with the same warning as 3000012.

## At 3ec20c8f

Seeds 63000 to 63077 ran on MariaDB with power cuts, four at a time on a busy machine, for 29 minutes. They sent over 1,100,000 requests, and over 90 rounds had a power cut.
From 63018 on they had [the narrower excuses](fault-test-changes.md#the-sql-fuzzer-excuses-a-line-by-its-cause). No mark was lost and no members differed. Six failed:

| seeds | | |
|---|---|---|
| 63068 | A replica crashed in Synod's `numbering::raise` | [Fixed](bugs/search-for-a-counter-crashes-a-replica.md). It came with another fix |
| 63021 | A `CALL` that had committed lost its connection at a switchover | [Fixed](bugs/call-loses-its-answer-at-a-switchover.md). Nothing false was said |
| 63037 | A member crashed as it stopped | [Fixed](bugs/temporary-table-of-a-listing-crashes-the-shutdown.md), and a stock server's too. It came again in three replays of three, and in two of three on c933f687 |
| 63035 | A commit got 1213, as the server was about to make it without the log | As documented: at `READ COMMITTED` a handler had swallowed a duplicate under a key `WITHOUT OVERLAPS` |
| 63020 | A commit got 1213, as InnoDB had an update that the server had not recorded | By reading, the same, in a trigger. It was not repeated |
| 63026 | A replica closed a session that held rows by `CREATE TEMPORARY TABLE ... SELECT`, with autocommit off | As documented. An applier often fails to abort such a session, as one that has run `SET @variable` |

Scripts repeat 63021, 63026, 63035 and 63037 on c933f687 too, so those are not new. No excuse was added, and the documented ones will fail seeds again. There is still no clean hour.

With the fixes of 63068 and 63021, seeds 63068 and 64000 to 64019 then ran with power cuts, and found nothing. That was some ten minutes, and still not the clean hour.

## At c73c8a10

Seeds 90001 to 90120 ran on MariaDB with power cuts, three at a time on a very busy machine, for 61 minutes. 30 had five members, and 24 a trimmed log. They sent 1,580,558 requests, and 142 rounds had a power cut.
No mark was lost and no members differed. Six failed, and each was traced:

| seeds | | |
|---|---|---|
| 90014, 90086 | A member crashed as it stopped | [The bug of seed 63037](bugs/temporary-table-of-a-listing-crashes-the-shutdown.md). In 90086 the function made its table through a procedure, which a script repeats |
| 90028 | A `CALL` that had committed lost its connection at a switchover | [Fixed](bugs/call-loses-its-answer-to-a-late-error.md), with a sibling. Nothing false was said |
| 90068 | Six commits were refused, as InnoDB had rows that the server had not recorded | As documented: at `READ COMMITTED` a trigger's handler swallowed duplicates under a key `WITHOUT OVERLAPS`. A script repeats it |
| 90035 | After a power cut to all in a schema change, the primary found no donor, and took its rows back | As documented |
| 90055 | `Cannot rename`, for a `RENAME TABLE` into a missing database that got 1025 | A false alarm |

The last three are [excused by their causes](fault-test-changes.md#the-sql-fuzzer-excuses-four-more-lines-by-their-causes) since, and so are the documented ones of 3ec20c8f. None of the six was replayed.
63020, 63026 and 63035 were, once each and without the excuses, and found nothing. So a grammar that was written for the purpose provoked their lines: 43 refusals, and one closed session.
It showed that a client which hangs up never hears its refusal, as in 90068, and the excuse now allows for that.

With the fix of 90028 and the excuses, seeds 91001 to 91037 ran two at a time for 28 minutes, and found nothing. The first four lacked the allowance for a hang-up, and all lacked a fix for the bug of 63037.
They sent 526,678 requests, and 27 rounds had a power cut. So there has been an hour in which every failure is explained, and still no clean one.

**CI does not run it on MariaDB yet.** A line there must fail less than once in a hundred runs, which for two seeds is once in two hundred. A fixed seed does not fix how its clients interleave, and the last hour
brought one new bug and two new false alarms in 120 seeds. 37 clean ones bound the rate only below 8% a seed, with 95% confidence. It would take about 600 in a row.

## At ef8bebd5

Seeds 95001 to 95110 ran on MariaDB with power cuts, three at a time on a very busy machine, for 49 minutes. They sent 2,072,987 requests. No mark was lost and no members differed. Two failed:

| seed | | |
|---|---|---|
| 95041 | A payment had committed, and its ID read `aborted` | [Fixed](bugs/first-statement-spends-an-id-unnoticed.md). A script repeats its likely cause, also on the build before |
| 95085 | The primary logged that a cascade was deeper than 15 | A false alarm: the server logs that when it refuses such a statement, and the client got its error. It has no excuse, so it will fail seeds again |

Neither seed was replayed. There is still no clean hour.

## Around the fixes of format level 4

All ran on MariaDB with power cuts, two at a time on a very busy machine.

| Build | Seeds | Found |
|---|---|---|
| 0f3f3aec | 110001 to 110070 | Nothing |
| 5a3c582e | 120001 to 120049 | 120038 failed on a false alarm: the server logs an interrupted check of a foreign key in a second wording. It is [excused](fault-test-changes.md#the-sql-fuzzer-knows-the-second-wording-of-an-interrupted-foreign-key-check) as the first was |
| 575cbd70 | 33 from 130001, in 19 minutes | 130032: the primary was stopped during a `CALL` that had committed a `TRUNCATE`, and closed the connection where 1180 was due. Nothing false was said. It is open. By reading, `freshness::before_denying_table` gives its 1040 without looking at what the request has committed |
| 7aa95c17 | 65 from 140001, in 36 minutes | 140011: an applier lost a deadlock and tried again, as it should, and the server's line about that has no excuse. 140045: a `DELETE IGNORE` was refused with 1213, since InnoDB had undone a statement by itself. That refusal is safe, and its cause was not traced |
| 6a2f2d63 | 150001 to 150060, in 45 minutes | 150024: the false alarm about a cascade deeper than 15. 150036: a connection was closed after a commit and error 1040, much as in 130032. 150056: four members logged `Incorrect integer value` for one column, and the cause was not traced |

No mark was lost and no members differed. No failed seed was replayed, and there is still no hour without a finding.

These older sightings came back in none of them, and have left the known issues. Each was seen once, under random SQL or on a very busy machine, and most fit a bug that has since been fixed:

- A schema change left other definitions on a replica, or failed there alone. Once that stopped writes. A former primary failed two records on an unfit foreign key.
- The primary crashed in an `UPDATE` of a join or of a view of one, and in dropping a `UNIQUE ... USING HASH`.
- A store was silent for 90 s after a power cut, took 110 s to serve after a kill in a rebuild, or warned of an I/O error in its scrub.
- A store said "members differ" beside schema changes, though `synod verify` then passed.

## After 97bbc832

47 seeds ran on MariaDB without power cuts, two at a time on a busy machine, in about half an hour: 140045, 150056, and the first from each of 700010, 2000010 and 3000010. No mark was lost. Eleven failed:

| seeds | | |
|---|---|---|
| 2000013 | A `SET DEFAULT ROLE` stopped all writes | [Fixed](bugs/default-role-beside-a-revoke-stops-all-writes.md) |
| 2000010 | A new primary stopped at a statement that it had denied | [Fixed](bugs/denial-beside-an-overdue-event-stops-the-primary.md) |
| 150056, 700014, 700020 | A committed ID read `unclear` after a missing savepoint | [Fixed](bugs/missing-savepoint-makes-an-id-unclear.md) |
| 700015, 700016, 700021, 700023, 700024 | The same, after a write that failed before it could run | As documented. The client now asks again there, as the manual says. That ID is judged as before, and one that it replaces must read `aborted` |
| 3000012 | Three replicas warned of a failed build at a failover | A needless warning. By reading, the next primary's first write had pushed the build aside. That now counts as discarded. No script repeats it |

With these changes, 150056, 700014, 700020 and 700021 ran for two rounds each, and found nothing.
140045 found nothing, and 150056 ended in its first round. So what those two had shown before is still not traced, and there is still no clean hour.

## At 92187778

Seeds 4200000 to 4200035 ran on MariaDB for 41 minutes, and 27 were clean. Eight ended at a known issue: an ID reads `unclear` after [a missing savepoint amid a request](../tests/known-bugs/missing-savepoint-amid-a-request-makes-an-id-unclear.py).
One more, 4200013, was spoiled by its runner, and was clean when run again.

That issue fails about a quarter of the seeds, and ends them early. A change by which the fuzzer avoided it was [weaker than the promise](fault-test-changes.md), and was undone. So there is still no clean hour.

## What I got wrong

- **The third case took 240 seeds and three changes.** I first blamed the odds, and added hot tables and a lock wait of zero for a whole
  server. The cause was the client: the server answers that `SKIP LOCKED` with an error 1180 of its own, which I took for Synod's
  "outcome unknown", and so closed the connection one statement before the harm.
- I took it for the model's mistake that `DO` swallows even a deadlock. But the `COMMIT` then said OK for a transaction that was gone, and it now gets 1213.
- Two findings were the model's. A failed statement inside a function is not undone if a handler takes the
  error, on a stock server too. With autocommit off, a savepoint can exist while `@@in_transaction` is 0.
