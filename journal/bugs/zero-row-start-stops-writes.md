# A row that started at zero stopped all writes

Under `system_versioning_insert_history`, a writer inserted a row with `row_start = 0`. Its next update stopped all writes. An applier takes such a row for one of a plain table, and gives it new times.
A reviewer of transactions found it at da5c29de.

No session now inserts such a row, whatever its statement or its variables. Other histories, as dumps have them, still load.

The test is `mariadb::rules::unrepeatable::no_versioned_row_starts_at_zero`. It costs a look at the columns' flags for each insert, which was not measured. An update of such a row in an adopted
table would insert its past version, and so is refused too, by reading.
