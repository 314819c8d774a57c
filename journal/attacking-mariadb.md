# Attacking MariaDB

The payments of the tests use integer keys, whole rows and plain schema changes, so they never met any of this. About 130 short
scripts were run as an ordinary user on three real servers, each followed by `synod verify`. About a third did harm. The rule
for mending them: do the right thing where that is cheap, and otherwise refuse the statement and say what to do instead.

## Rows

| what | harm | now |
|---|---|---|
| `REPLACE` that leaves a column out | The primary reset it and the replicas kept it, in silence | `binlog_row_image = FULL` is required. It was `MINIMAL`, to keep the log small |
| A failed statement while `unique_checks` and `foreign_key_checks` are off | InnoDB undid earlier inserts too, and the replicas got them | That transaction cannot commit |
| A bulk insert, and then an update of one of its rows | Both replicas rebuilt | The insert conflicts with the whole table |
| Delete `'a'` and insert `'a '`; a `UNIQUE` on `TEXT`; `WITHOUT OVERLAPS` | Both replicas rebuilt, or their appliers hung | See below |

The server's keys are bytes, and do not show every collision. Galera lives with that because it can retry. Three ways out were weighed:

- One applier. It is the simplest, and gives up parallel apply for every schema.
- Retry alone after a failure. The server stores the position of what it failed to apply, so this needs a restart, and does not help appliers that hang.
- **Trust the keys only where they are integers or fixed binary strings.** Any other table counts as one row. The primary reads the
  catalog in the background after each schema change, and until then trusts no table. Merging is not affected.

The cost of whole rows and of the coarser conflicts has not been measured.

## Schema changes

A replica runs the text without the session. `ADD COLUMN ... DEFAULT NOW(6)` differed in silence, because the server logs the
microseconds only once a statement has used them, and it logs this one before it runs. They are now added to the event. Refused are:
other defaults that differ, parameters, `RENAME TABLE` beside temporary tables, and session variables that the event lacks. Carrying
those variables along would be kinder, but `SET STATEMENT` already does it. `DISCARD TABLESPACE` and a `CREATE ... SELECT` into MyISAM
never asked the provider at all, so the audit plugin stops them.

A statement that failed for a reason of its session, such as `LOCK TABLES` or a timeout, succeeded on both replicas, which then
threw their rows away. It is now void. If it had dropped a table by then, the primary gives up its own rows instead.

Comparing a binlog replica with the primary later showed three more, all silent. The session's **time zone** is logged as late as the microseconds, so a new
`TIMESTAMP` column's default was hours apart; it is now added too, always, because an applier keeps the last zone that it was given. `ALTER PROCEDURE` and
`ALTER FUNCTION` never ask the provider; of 37 statements on routines, accounts, views and the like, no other succeeded without a trace in the log. And a temporary table's definition is logged
in UTF-8 whatever the session's character set. Those two are refused.

These checks read words, and are no parser. They stop accidents, and a determined user may get past them.

## Locks and reads

`LOCK TABLES`, an open `HANDLER` or `BACKUP LOCK` stopped a replica's appliers for ever, and on the primary a schema change and so
all writes. Such sessions are now closed. The server does not say who holds a lock without a further plugin, so all that might are.

`SET @v = (SELECT ...)`, `DO`, `IF`, `HANDLER` and a transaction that began with `LOCK TABLES` read stale rows on a member that was
cut off. They now wait when they lock their first table.

The test for that reset its connections, and so found worse by accident: **after `COM_RESET_CONNECTION` the server never asks for a
strong read again**, because the reset clears the flag that marks a client's thread. Many pools reset after each use. No exported
function sets that flag, and its place differs between builds, so the audit plugin now makes these sessions wait.

## What held

Savepoints, also across temporary tables; triggers and functions that write; cascades two deep; generated columns; partitions;
`LOAD DATA`; events; sequences in transactions; XA; and every way tried to switch `wsrep_on` or the binlog off. `KILL`, a timeout
and a shutdown during a commit gave no false answer.

## A second round

About 160 more scripts went where those had not, and found that some of what had held did so only because the first scripts were small.

**A failed statement's rows reached the replicas.** Insert 1,000 rows, of which the last is a duplicate, and commit the transaction: the replicas had most of
them, and the primary none. The server builds write sets with its binlog's code, and unless it keeps a binlog it does not tell that code of a statement's
rollback. It only drops the event that it is filling, so it takes 8 KiB of rows, or a trigger, to show.

| option | against |
|---|---|
| Refuse to commit after any failed statement | Programs rightly go on after a duplicate key |
| Cut events without an end-of-statement mark out of the write set | A statement can fail after that mark is written |
| Enlist the binlog in the transaction, as `SAVEPOINT` does | Every commit would take two phases |
| **Enlist it in each statement that locks a table for writing** | Two more of the server's C++ functions. A savepoint in a trigger moves the statement's start, so those are refused |

That is overturned: write sets now [follow InnoDB's own rollbacks](checking-write-sets.md), and are checked against it.

| what else | harm | now |
|---|---|---|
| `ALTER TABLE` or `TRUNCATE` that times out on a lock before it is logged | The client got 1205, and the primary alone ran it | It is stopped |
| `ALTER TABLE ... NOWAIT`, while a replica has a reader | That replica rebuilt | Refused |
| `CREATE TABLE` in a transaction that has written rows | Its implicit commit was taken for `CREATE TABLE ... SELECT`, and refused | It commits |
| A foreign key to a `UUID` | The child overtook its parent, and a replica rebuilt | Such keys are not trusted |
| Statements that the server rewrites for the log | They lost `IF EXISTS`, a view's options, or their character set | Refused where the logged words differ in those ways |
| `SET STATEMENT sql_mode`; moving `AUTO_INCREMENT` to a new column | Members differed, in silence | Refused |
| Cascades into a versioned table, or history partitioned by `LIMIT` | Histories differed, and `DELETE HISTORY` rebuilt the replicas | Refused, if one statement shows it |

Cascades, and foreign keys to composite, partial and non-unique integer keys, held in races between appliers. So did periods, exchanged partitions and large savepoints;
bulk statements that fail halfway; a refused commit, in thirteen statements that commit implicitly; and a scrub every second beside changes of partitions and large rollbacks.

## Left

Three gaps were left then, and [were taken up later](mariadb-gaps.md).
