# Judging schema changes

**Decision (2027-01-05, holds):** a MariaDB schema change is judged by the table that the server has parsed, and its outcome by the files that it has changed.
This overturns the matching of words in [attacking-mariadb](attacking-mariadb.md) and [mariadb-software](mariadb-software.md).

## The problem

Replicas run a schema change from its text. We looked for bad words in that, and each attack found another spelling: `ADD u UUID, ALTER u SET
DEFAULT UUID()` filled the column otherwise on each member, and dropping a key's column left a table without a key. A list of error numbers said
which failures had changed nothing, and missed some. Members compared nothing but the error. Nobody synced `.par` and `db.opt`.

## Seeing the new table

| option | |
|---|---|
| Run it on a temporary copy, and read `SHOW CREATE TABLE` | Such a copy cannot have partitions or foreign keys, and `sql_mode` can hide `AUTO_INCREMENT` |
| Call `show_create_table` when InnoDB is shown the table | It asks the handler for its counter and foreign keys, and the handler is not open yet |
| **Read the `.frm` that the server has just written** | Safe code, and a format that a series does not change |

Names cannot tell `DROP u, ADD u` from leaving `u` alone, nor a renamed column from a new one. So we also read from the server's `Alter_info`
which column each comes from. That takes a dozen places of fields, which each start tries out on a temporary table.

The verdict comes after the statement is logged. A refusal is therefore a void result, and a replica that has no result applies the same rules.
For `CREATE OR REPLACE` that is too late, since the old table is dropped first, and InnoDB never hears of another engine's table. So a `CREATE
TABLE` is also rehearsed under another name before it is logged, and stopped as it reaches InnoDB.

The server runs some statements without offering them. Instead of finding those, we refuse to make or drop a table outside a logged change. We
first meant to stop the drop in InnoDB's `delete_table`, but the partition engine deletes its `.par` before that. So the engines' `drop_table` is wrapped.

Variables are not carried to the replicas: that would change the text that binlog readers get, and `SET STATEMENT` does it already.

The first rehearsal put another name into the user's text. That was a mistake, since it has every privilege and is not replicated. With `NO_BACKSLASH_ESCAPES`
we found the wrong `TABLE`, and it dropped the real table on the primary alone. A comment of version 99997, which only a replicated session runs, hid a
`SELECT` of a user's function from the real statement and not from the rehearsal. Now it begins with our own `CREATE TABLE name`, and is stopped as soon as any engine is given a table.

Whether a prepared statement was parsed under another `sql_mode` is [noted as the server prepares it](bugs/replicas-parse-it-otherwise.md). A map of texts missed those that stored programs prepare.

## What is still read from the text

| what | why no parsed state serves |
|---|---|
| `?`, `ALTER VIEW`, a lost `IF [NOT] EXISTS`, names that are not ASCII | The fault is in the text that the server logs, and not in the statement that it runs |
| an event's schedule, the `INTERVAL` of partitions | The server keeps only the expression's value |
| `NOWAIT`, `WAIT`, the names in `SET STATEMENT` | They only set variables, which then look like the session's own |
| `OR REPLACE`, and where a new table's name ends | The rehearsal needs a place in the text |
| `CONVERT TABLE` beside temporary tables | `LEX` has it, but no function gives it, and we would not pin a field of that class for one crash |
| backslashes before quotes, four character sets, version 99997 | These would mislead the rules above, so they are refused |
| whether a statement waits its turn before it opens a table | It has not been parsed yet. This judges nothing |
| whether a crash can split the statement (`Footprint`) | A replica must know before the server has parsed it. What is not recognised counts as splittable |

Defaults and partitioning are matched against lists too, but as the server prints them, and not as they were typed.

## The outcome

Each member lists the databases' files before and after a change. What differs is synced, and summed for the result record. A failure that changed
no file and no system table is void. `SHOW CREATE` of the touched tables would need their names and a lock on each, and would find nothing to sync.
`syncfs` would wait for everything else on the disk while writes stand still.

We guessed that a view's file is the same on all members but for its times. It is not: the primary stores `SQL SECURITY` as a default, and replicas as
spelled out. A false mismatch stops members, so digests of different releases are not compared, since those may print an expression otherwise.

We also guessed that only the logged change writes definitions. But the server writes a `.frm` for `CREATE TABLE ... SELECT` before InnoDB refuses it, and
nothing calls us earlier. Another session's change then got a false digest, or took the vanished file for a broken disk. So a table counts only if it has an `.ibd`.

## A failure that is the session's own

A session fails a change for reasons that no applier has: its time limit, its `LOCK TABLES`, a client that hangs up during a wait for a lock. If its void result
was not chosen, the others ran the change and succeeded. The former primary was then rebuilt, or, if it was elected again, logged a failure that stopped all the others.

| option | |
|---|---|
| The next primary voids a change that has no result | The former one may have succeeded, and would lose its rows |
| Run it again when the result says that it succeeded | The member shows that position without the change meanwhile, and still logs its failure if it is elected |
| **An attempt without effect counts as no attempt** | The position is not stored and the marker is removed, so the change goes to the applier, also after a restart |

So every result that a later primary logs comes from a run that had an effect, or from an applier. The client had been told the statement's own error, though
the change was then made. It now gets 1180.

## Waits that no abort reaches

The fuzzer hung all writes in 4 of about 700 seeds. We had counted on the server to abort whoever is in a change's way, but it does so only for locks.

- `OPTIMIZE` marks its table to be closed. The next change waits for that, while an insert that has the table open waits to commit after the change.
  Three inserting clients reproduce it within seconds. Now the waiting commits are rolled back once a change is seen in that wait.
- In the other two seeds the change was past its wait for a lock, and nobody had the table open. By reading, an aborted session gave the table back to the
  server's cache just after the change had emptied that. Three minutes of such aborts did not reproduce it. The cache is now emptied after a second.

A later seed waited for a lock on a procedure. The server tries only once to abort a lock's holder, and had evidently missed. That is not traced further.

Giving every commit a second of patience would have been simpler, but would fail commits behind any change on a slow disk. For what we have not thought of,
all sessions are closed once a change has waited for five seconds.

## Two changes at once, and the stack

The server opens a table to list its foreign keys before it offers an `ALTER TABLE`, and a running change interrupts that session like any reader. Nothing calls us
between parsing and that point. Taking the kill back would race with the victim, which might then go on unlogged. So a statement's first word makes it wait its turn.
A wrong guess costs only time or that error, and never a difference. Sixty plain changes from each of three sessions did not show the fault; the test widens the window.

An applier has less stack left than a session, so the deepest expression that the primary took stopped the replicas. A limit on nesting would have to know every
kind of expression, also in views. Instead the session's change has 64 KiB less, and the server's own check fails there first.

## The time limit

A clock over the whole statement would fail a `CREATE TABLE` on a disk that takes 200 ms for an fsync. So it starts when InnoDB is about to go through
the rows, and only for a table of 32 MiB or 200,000 rows. The size of the file alone failed our first test: after 40 MB of inserts it had 64 KiB.
A session lifts it with its own `max_statement_time`, which needs no new setting.

The clock first ran from InnoDB's sight of the new table to the statement's end. That missed `OPTIMIZE` and all that only scans, such as the reorganizing
and exchanging of partitions, and it could strike just after a change had taken effect. Now the alarm is on only during a pass over the rows, whatever the
statement. One that rings as a pass ends is forgotten, but only if the pass has succeeded: after a failed one the server finds its error in that flag.

Nothing else may interrupt a logged change, since replicas would not stop at the same point. Refusing `max_statement_time` on statements that drop
tables missed the others that have several steps, and a `KILL` that came while the change was being logged. So the session's timer is stopped, and a `KILL` is put aside.
The server also takes a `KILL` whenever it turns `wsrep_on` off to use its own tables, as it does before each drop. So we forget that one at the drop.
