# A member whose disk had failed said that a table does not exist

The check of the promises found it, 3 ms into a power cut: an `UPDATE` of a table that a new trigger had closed got 1146. da5c29de does the same.

**Cause.** The server takes any failure to open a table's definition for a missing table.

**Fix.** The library already sees each file that is opened. If a client's statement has failed to open a definition, for any cause but its absence, it gets 1040 in place of 1146.
A schema change that is under way keeps the server's error, since that is logged and compared.

**Test.** `mariadb::failing_disks::a_table_whose_definition_cannot_be_opened_is_not_called_missing` fails without the fix.

**What is left.** A tester of this fix found that `DESCRIBE`, `SHOW COLUMNS`, `SHOW INDEX` and `CREATE TABLE ... LIKE` still say 1146, a view of the table says 1356, and `information_schema` leaves it out.
`nor_is_it_when_its_columns_are_listed` is expected to fail. No second fix has been tried.

**Cost.** Like any 1040, that error keeps an open transaction from committing.
