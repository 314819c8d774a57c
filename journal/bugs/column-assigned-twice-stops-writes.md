# An upsert that assigned a column twice logged a false old row

Under `SIMULTANEOUS_ASSIGNMENT` or `ORACLE`, `ON DUPLICATE KEY UPDATE v = 3, v = 5` stopped all writes. With the key set twice, replicas changed another row than the primary.
A reviewer of the fault tests found it at da5c29de, with the fuzzer.

**Cause.** The server writes the second value into its copy of the old row. The write set and our account of InnoDB's changes were both made from that copy, and so agreed.

**Fix.** Such a statement gets 4078 when it meets a row, as an `UPDATE` does (`upserts.rs`). And a row that a `REPLACE` or an upsert has read is kept, and its change gets 1235 if the
server's copy no longer equals it (`old_rows.rs`). That catches other spellings, such as two columns of a view.

**Test.** `mariadb::commit::cascades::an_old_image_is_the_row_that_innodb_read`.

**Cost.** That SQL is refused. Each row that an upsert meets is copied and compared once, which was not measured.

**The attack.** Three assignments through a view crashed the primary, as they did before the fix. An upsert of over two columns in these modes must now name the table itself, in a text whose quotes
are not in doubt (`no_view_lets_an_upsert_assign_a_column_three_times`). The rule still reads the text.
