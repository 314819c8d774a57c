# MariaDB's gate waits by row and by table

**Problem.** Transfers that read `FOR UPDATE` made [1,446 a second](mariadb-hot-rows.md), fewer than the peers. Each such read waited for the newest commit of all, so a transfer waited two rounds of the log while it held a row.

**Decision.** A statement's reads and a transaction's writes each have a [footprint](../crates/engines/mariadb/wsrep/src/innodb/footprint.rs), and an answer waits only for the last commit whose footprint overlaps.
One round remains when the row's own last writer is unchosen. The client must not see that balance any sooner, and the peers pay the same round inside their commit.

## How a row is named

| Option | Why not, or why |
|---|---|
| By the keys of the write set | They are in InnoDB's form and a search is in the server's. If the two differed, an unchosen row would get out |
| By the key that was searched for, as in the lanes | `'ann'` finds the row that was written as `'ANN'` |
| By the row's transaction ID in InnoDB | It is exact, but lies behind several private structures |
| By a hash of the whole row | A plain read fetches only some columns |
| **By the primary key, copied from the row by the server's `key_copy`** | Reader and writer use one function on the same stored bytes. A read counts as one of a row only if its search key equals that copy, so a mismatch makes it wait longer |

Other unique keys count as reads of the table. Naming them would make each write note every key.

## What covers everything

InnoDB reads and writes some rows without the handler seeing them.

- A cascade shows as more than one undo record for one change. That commit then counts as a writer of everything. So does one with over 64 parts.
- A unique or foreign key is checked inside InnoDB. So after an insert, a deletion, a changed index column or a failed change, the session rests on every commit so far. An update of other columns checks nothing, and stays narrow.
- So do errors, `MATCH`, `READ UNCOMMITTED`, and any statement that is neither a `SELECT` nor a write.

At first a table that was locked in advance covered everything too. The test showed that this includes any update of a parent whose children cascade, so it went.

## Checks

`mariadb::commit::footprints` cuts a primary off during a commit. Six reads of other rows must be answered, and 29 that rest on the commit must not.
Without the rule for checked keys, three of those were answered. Two more tests failed without the rules for cascades and for large commits.

## Gain

With 16 connections, transfers that read `FOR UPDATE` made 3,156 a second with it and 2,446 without, in [one run each](mariadb-shapes.md#each-change-by-itself). Noting footprints costs every write a little, which was not measured.
