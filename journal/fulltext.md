# FULLTEXT indexes and partial rollbacks

**Decision (2027-01-05, holds):** the library keeps its own notes of a transaction's changes to `FULLTEXT` indexes, and makes InnoDB's list anew after a partial rollback.

## The problem

InnoDB's assertion `result != FTS_INVALID` ended a primary in 11 of about 800 seeds of the fuzzer. InnoDB lists the documents that a
transaction adds and removes, outside the undo log, and changes the index at the commit. The assertion says that a document was removed
twice. Without the second removal the transaction commits, and `MATCH` on the primary misses a row that the replicas find, which no
comparison sees. The list goes wrong in five ways:

| | on a stock 10.11.19 |
|---|---|
| `ROLLBACK TO` a savepoint from before the transaction's first such change undoes nothing in the list. Django's nested `atomic()` does that | a missing row, or the crash |
| A savepoint that is set again, while a later one stands, makes the later one forget too much | a missing row |
| A failed statement has changed a row that its transaction had inserted | a missing row |
| `DELETE IGNORE` skips a row whose cascade had begun, through a foreign key on an indexed column | the crash |
| A statement fails after a `ROLLBACK TO` in its trigger or function | right, but only because the failed statement keeps its rows, [which we mend](checking-write-sets.md#not-refusing-good-programs) |

## The options

| option | against |
|---|---|
| Refuse such a transaction | The first case is an ordinary program |
| Mend each case in InnoDB's stack of savepoints | Five cures, and a failed statement needs a savepoint of its own. Each copies the list, so a transaction of many statements would take quadratic time |
| Roll the transaction back at its commit, and apply its write set | It cannot prevent the crash, which comes earlier |
| **Note each entry with its undo number, and make the list anew when that number falls** | Seven more of InnoDB's structures, which no start can try out, since a temporary table cannot have such an index |

Three runs each, in turn, on a busy machine:

| | before | after |
|---|---|---|
| `INSERT` of 100,000 indexed rows, without the commit | 0.53, 0.64, 0.72 s | 0.87, 0.75, 1.05 s |
| `UPDATE` of those | 0.71, 0.79, 0.76 s | 0.88, 0.88, 1.05 s |
| a transaction of 3,000 inserts, each inside a savepoint | 0.92, 0.87, 0.86 s | 0.35, 0.34, 0.45 s |

## A column `FTS_DOC_ID`

With such a column the user numbers the documents, and InnoDB refuses a number below one that has committed. One session inserted 4, another
inserted 5 and committed, and the first committed a second later. Both replicas refused 4, which stopped all writes. Failing that commit on the
primary would fail ordinary concurrent inserts, and the column only saves a rebuild when the first index is added. So it is refused.

## System versioning

A `REPLACE` and a later `DELETE HISTORY` remove the same document twice, with no rollback. A replica that had been paused applied both as one transaction, and crashed.
So a system-versioned table cannot have such an index.

## What I got wrong

- In two seeds several members had crashed, and we took that for appliers. Each had been primary in its turn, and had met the same procedure.
  An applier never rolls back a part of a transaction. I then took appliers to be safe from the assertion, until the fuzzer met system versioning.
