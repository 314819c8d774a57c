# Who computes a generated column

**Decision (2027-01-05, holds):** a stored column is computed once, by the statement that writes its row. A virtual column by which rows are found is
computed under the server's settings, whoever asks, and is checked before each row reaches InnoDB.

## The problem

The fuzzer found members with different values in a stored `UNIX_TIMESTAMP(d)`, and replicas that got 1062 on a `UNIQUE ... USING HASH`. The server
computes generated columns far more often than one would think, and each time under the settings of whichever thread is there:

| who | what came of it |
|---|---|
| An applier, for all columns of a table that has a hashed key | Replicas stored the value of their own time zone |
| A `REPLACE`, an `ON DUPLICATE KEY UPDATE` or a `DELETE`, for the row that it has met | InnoDB writes only the columns in which the old and the new row differ. So the primary kept its old value, and replicas took the new one |
| Any session, a cascade or the purge, to find a row's entry in an index on a virtual column | The entry was not found, and the index was corrupt |
| Whoever opens the table, which fixes `div_precision_increment` and `default_regex_flags` for all who use it later | The same |
| An `UPDATE` of several tables, before its `BEFORE` trigger and not after | A corrupt index. With a hashed key the primary missed a duplicate, which replicas then found: that was the 1062 |
| InnoDB, for a stored blob from which a key is computed, and the server, for a virtual blob with system versioning | One version of the row overwrote the buffer of another |

A stock server corrupts its indexes in the same ways: a script of random writes to keys on generated blobs did so in 63 of 730 tables.

## Options

| | against |
|---|---|
| Refuse expressions that depend on the session | `DATE(created_at)` and `total / count` are ordinary, and nearly any function of a date reads `sql_mode` for some value. Tables that exist would stay as they are |
| Refuse writes from a session whose settings differ | Drivers and dumps set `time_zone` and `sql_mode` |
| Compute the row again in `write_row` and `update_row` | It misses the old row, cascades, the purge and the building of an index |
| Compute all generated columns under the server's settings | A program that sets its time zone would silently get other stored values than on a stock server. Adopted rows would still differ from what is computed |
| **Stand in for each expression's `save_in_field`** | Six more places in the server's objects, which each start tries out |

The server does not tell an expression why it is computed. We tell a deletion and InnoDB by the handler of errors that the server has set up for them, and a
row that is replaced by the record to which the column points.

A `TIME` that is used as a `DATETIME` gets today's date, so an index on that is wrong by tomorrow. It now gets the date zero.

The check computes the old and the new row's key columns once more. If only the new ones are wrong, it mends them. It refuses the statement if the server has
already used the wrong value, to look for a duplicate or to choose a partition, or if a blob is involved.

## What is left

- Constants that the server converts while it opens a table, as in `at IN ('2020-01-01', ...)` on a `TIMESTAMP`, take the time zone of the session that opens it.
- Before images still leave stored columns out, since records of earlier builds have recomputed values in them.

## Wrong guesses

- We suspected a race for the 1062. Every case that we traced needed one session only.
- We first thought that appliers were the whole of the difference. A record that replicas could not apply, in a script of random writes, then led to the second row of the table above.
