# Checking before images on MariaDB

**Decision (2027-01-05, holds):** an applier packs each row that it is about to change as a row image, and compares those bytes with
the before image in the log.

## The problem

The server's `Rows_log_event::find_row` looks a row up by its primary key, and ignores the rest of the image. A comment there says that a
check should be added. So a balance of 999 that only the primary had reached both replicas with the next update of that row's memo, and
`synod verify` then passed. In the other direction, an update hid a replica's wrong value, and with it the evidence of a bug.

## Options

| | for | against |
|---|---|---|
| Compare in `update_row` and `delete_row` | both rows are at hand | the server has recomputed the virtual columns by then, and one may be `RAND()`. For a deletion the image is gone |
| In `rnd_pos`, pack the record before and after InnoDB overwrites it | needs no parser | two packings; copies a record whose length only the server knows; cannot name the row or the column |
| **In `rnd_pos`, pack what InnoDB found, and walk the write set beside the server** | one packing; the comparison is safe Rust; it names the row, the column and both values | relies on the server looking rows up in the order of the images, which is checked after each write set |

Only the second and the third were built, the second as a prototype.

## Virtual columns

A before image has values for virtual columns, and InnoDB gives NULL for them. Leaving out every stored NULL would hide a balance that
has become NULL. We looked for a way to tell the two apart without the catalog, and found none that is sound:

- InnoDB writes the column's default under a stored NULL, and leaves a virtual column's bytes alone. That misses a NULL in place of the default.
- Having the server compute the virtual columns first raises a false alarm for one such as `IF(expires > NOW(), 1, NULL)`.
- Reading the flag from the server's `Field` needs three more offsets into its structures.

So an applier asks `information_schema` the first time that a table shows such a NULL, and remembers the answer until the next schema
change. A table without virtual columns never needs that, unless it really differs.

We were wrong to think that *stored* generated columns were safe. The server computes those afresh for a before image too, so a `DELETE` with
another `div_precision_increment` made both replicas stop at a right row. The SQL fuzzer found that within minutes. The catalog is now asked
about any column that differs, and all generated ones are left to the comparison of rows.

## Images that are out of date on the primary

A `BEFORE` trigger or a function can change the parent of the row that its statement has just read. The cascade changes or deletes that row, and
the server then logs its old copy. Both replicas stopped at such a record, for a row that was right.

| option | against |
|---|---|
| Let appliers forgive it | An update's after image is stale too, and a row that the cascade has deleted is not there at all |
| Read the row again before each change | It moves the statement's cursor, or needs a second handler |
| Refuse a change after any cascade in a trigger | Deleting a row's children in a trigger is ordinary |
| **Refuse it if a cascade has reached its table since the handler last read** | Each read of a row passes through us. It also refuses a cascade to other rows of that table, as the server refuses a direct change of them |

## What it does not do

- It sees a difference only when the row is next changed, and does not see the rows of a cascade.
- It does not say who is wrong. On its own it did harm: both replicas refused the wrong primary's record, and were rebuilt from that primary.
