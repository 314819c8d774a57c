# Change records stand alone

**Problem.** `synod tail`, and anything else that subscribes to the log, has no store, and may start at any position.
The `CREATE TABLE` that explains a row may have been trimmed months ago.

- *Table IDs only*, with the catalog fetched from a store (not built): the smallest records, but a reader then needs a
  live store, and the catalog as of each position.
- *A table map once a batch* (not built): the log may split and resend batches, so a transaction could lose its map.
- *A table map in every record* (built, d3ec62b): the table's name, column names and key, encoded once when the table is
  created and copied into each record. Rows describe their own types.

**Cost.** A transfer (two updates and an insert with a 100-byte memo) takes 261 bytes of log, batch framing included
(`examples/payments.rs`). By count, 76 of those are the two table maps. A wide table with long column names pays more. If
the log's bandwidth ever is the limit, compressing batches would remove nearly all of it without a new record format.

Rows have one encoding in the log, in memory and in RocksDB, so a replica applies a record without decoding a value or
reading a row. Before images are only for readers of the log. A write that changes nothing is left out of the record.
