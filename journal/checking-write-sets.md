# Holding each write set against InnoDB

**Decision (2027-01-05, holds):** a write set is sequenced only if its rows hash to what InnoDB changed, and the provider cuts it back itself at each rollback.

## The problem

The server builds a write set with its binlog's code, which keeps its own idea of what has been rolled back. Scripts of ordinary SQL showed
seven ways in which that idea is wrong: a connection's first savepoint, nested rollbacks, a savepoint beside a temporary table or in a trigger,
an error after a `ROLLBACK TO`, `SKIP LOCKED` without a lock wait, and bulk inserts. Each put rows in the log that the primary did not have,
or bytes that no replica could apply. No comparison of members mends that afterwards, since the log and a majority agree on the wrong rows.
We had been fixing such cases [one at a time](attacking-mariadb.md).

## The check

InnoDB's `write_row`, `update_row` and `delete_row` lead through us. Each version of a row that vanishes or appears is packed by the server's
`pack_row`, hashed with its table's name and the setting of `foreign_key_checks`, and added to a sum. `certify` parses the write set, and must
arrive at the same sums. InnoDB's `prepare` and `commit` lead through us too, and stop changes that `certify` has not passed.

| option | against |
|---|---|
| Count rows | It misses a wrong value, a wrong table and a wrong flag |
| Hash the bytes of events in order, without parsing rows | An update that moves a row to another partition is an insert and a delete in InnoDB |
| Build the write set ourselves | Nothing would be left to hold it against, and the table maps would be ours to get right |
| **Two sums of hashes, in any order** | Each row is packed twice. Rows in the wrong order would pass, but nothing reorders them |

An `UPDATE` of 100,000 rows of 50 bytes took 3.2 µs a row with the check and 2.6 without: medians of ten runs each, on a busy machine, and
without the commit, whose parsing was not measured.

Cascades are in neither account. They are the same on every member as long as the flag is, which is why it is hashed, and as long as
a row has the same children at its place in the log as when it was changed. Below `REPEATABLE READ` InnoDB locks no gap for that, and a session without
`foreign_key_checks` locks no parent. Its child was logged before the parent's deletion, and replicas cascaded to it or got 1451, as in one run of the fuzzer.
So InnoDB's `update_row` and `delete_row` now always run at `REPEATABLE READ`. Aborting every such transaction that overlaps a write set without checks
would have needed no further field, but loading a dump would then fail payments.

Every rollback lowers InnoDB's `undo_no`. The tally keeps its sums for the start of the statement and for each savepoint, 56 bytes each, and
nothing for a row. If `undo_no` falls when nobody has asked for a rollback, the transaction is refused whatever follows: cutting the write set
to match would commit half of it. `undo_no`, `last_stmt_start`, the session's options and a table's names have no exported accessor, so each
start finds them by experiment, and ends if it cannot.

## Not refusing good programs

| option for savepoints | against |
|---|---|
| Make the server's cache early, enlist InnoDB, and cut each `ROLLBACK TO` out of the write set | Four cures for four cases, and it must match names as the server does, where `É` is `e` and a trigger has names of its own |
| **Silence the binlog's savepoints, and cut the cache where InnoDB has rolled back to** | Five more of the server's functions |

Write sets now hold no statements at all, so anything but table maps and rows is malformed. The same cut serves a failed statement, so the
binlog is no longer enlisted in each one.

- InnoDB takes a savepoint in a trigger for the start of the statement, so a failed statement kept its earlier rows. We put the start back.
- With a lock wait of 0, InnoDB keeps an error for each row that `SKIP LOCKED` skips, and then undoes the transaction. For such a statement the wait is now 1 s.
  No skipped row is waited for, but one in another table of the same statement may be.
- With both checks off, InnoDB fills an empty table in bulk, with one undo record for all rows. It now never sees `unique_checks` off.
- An applier takes `foreign_key_checks` from a statement's first event, and InnoDB's copy could be left over from a trigger. Before each row InnoDB copies it again,
  and a change ends the statement in the write set. So nothing is refused for that. Such a write set names no parents, and is applied alone.
- At `READ COMMITTED` the server looks for a duplicate under a hashed key only after InnoDB has changed the row. If it finds one, it logs nothing, and either leaves the
  change or deletes the row through a second handler. The fuzzer saw that deletion cascade, or fail and leave the row, on the primary alone. So we make the same check
  first, and have InnoDB roll the row back. Checking before the change would save the second look, but without locks on gaps it would miss a duplicate that another session is writing.
- A move to another partition is an insert and a deletion too. If the deletion fails, the insert is rolled back, since a `DELETE IGNORE` of several tables goes on.

## Sequences

A step is not rolled back, and was carried in the write set of whichever transaction took it. So a rollback or a failed statement lost it, and two
transactions could commit their steps in the wrong order.

| option | against |
|---|---|
| Put the sequence's latest row in every write set | A client that has only selected a value has committed nothing |
| Log the step, and let the session go on at once | The same client could be answered before the step is chosen |
| **Log the step under the sequence's lock, and wait until it is chosen** | One step for each round of the log |

The record is an ordinary write set, so replicas, restores and binlog readers needed no change. The primary writes the row once the step is chosen, and stores the
position afterwards. We first wrote the row before logging it, and [wrongly took what a crash then leaves for a mere gap](bugs/unchosen-step-survives-a-crash.md).

### DEFAULT NEXTVAL

`add_internal_tables` links a statement's entry for the sequence to the `TABLE` whose default names it. A prepared statement keeps that link, though its next
run may get another `TABLE`. `open_table` then writes through it, so a session takes a step through another session's open sequence, or one that is closed.
The step used to land in the other's write set. Now it fails with 1205 if it gets as far as InnoDB. Before that the server can crash: a stock one did after
1,006 prepared inserts from eight sessions, with `table_open_cache = 10`.

We first allowed such tables, since a crash costs only a failover. But a stray write need not crash, and the server has no hook between the start of a
statement and `open_table`, nor a way to parse a stored program's statement anew. So such a default is refused. A trigger does the same work.

## Wrong guesses

- We let a step wait out a schema change. The fuzzer stopped the cluster for good with that: the change waited for a session that waited for the sequence's lock.
- We guarded only InnoDB's `commit`. After a savepoint there are two phases, and `commit_ordered` has committed by then.
- We took `prepare` and `commit` for all of InnoDB's ways to commit, and the server's commit for InnoDB's. But `external_lock` commits by itself after a `PREPARE`
  that ran a function, and `commit` only ends the statement after `SET @a = f(), autocommit = 0`. Each left the primary with other rows than the log.
- We expected to need a note for each changed row. InnoDB only ever rolls back to a savepoint, to a statement's start, or to nothing.
- We expected to refuse a change of `foreign_key_checks` within a statement. Ending the statement there is less code.

## What all the checks cost

Uniform transfers on MariaDB at saturation: three members and the client on 32 quiet cores, 256 connections, default settings, three alternating runs of 60 s, every payment checked.
The command was `synod load --rate max --warmup 5s --duration 60s --skew uniform --payment transfer --connections 256`.

| | payments a second | p99, ms |
|---|---|---|
| 4d1d0fb, without the checks | 36,716, 37,443, 37,948 | 15.4, 15.1, 14.4 |
| 924f83b5 | 35,674, 36,048, 36,908 | 15.8, 15.6, 15.4 |

The medians differ by 3.7%, and the ranges overlap. That covers every change between the two commits. A database this small is compared only now and then, so the
[comparison's cost at full pace](comparing-members.md) comes on top.

## Foreign keys that the write set does not name

Appliers run side by side by the keys that InnoDB appends, and a fuzzer with a foreign key on every table showed two gaps in those. Each made a replica fail
with 1452 or 1451, and restart to apply the records one at a time.

- A child names its parent by an index entry, whose bytes equal the parent's own key only for the whole primary key. Any other parent's table now counts as one row.
- Through an index to which another foreign key refers, a deletion names no parent at all. A write to such a parent now waits for the last use of that child's table.
  Doing so for every foreign key would also cover children without a parent, but would make each update of an account wait for the last transfer.

Both are known only from the catalog, so until the primary has read that after a schema change, each transaction waits for the one before.
