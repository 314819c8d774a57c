# Replicas parsed a schema change under other settings

**One of its four forms is still open.**

`SET STATEMENT explicit_defaults_for_timestamp = 0 FOR ALTER ...` stopped all writes, and so did `old_mode` there, and a setting before `CREATE VIEW`. The primary parses a statement
before its own settings hold, and replicas afterwards. The server logs a view without them. [The list of what may be set](set-statement-crashes-replicas.md) ends these three.
Their test is `mariadb::rights::a_schema_change_sets_only_listed_variables`.

The fourth is a statement that is prepared under one `collation_connection`, and executed under another. A prepared statement remembers only its `sql_mode` and its character set, so
the provider would have to note the other settings at each `PREPARE`, and at each first use of a procedure. No fix was tried.
`mariadb::rights::a_change_that_was_prepared_under_another_collation_is_the_same_everywhere_or_refused` shows it, and is expected to fail.

A fifth form is open too: a block such as `BEGIN NOT ATOMIC` that runs in another `sql_mode` than it was parsed in, so that `REAL` means another type. The server does not remember the first mode.
`mariadb::rights::a_change_in_a_block_is_logged_with_the_mode_in_which_it_was_parsed_or_refused` shows it, and is expected to fail. Such a block can [no longer hide text](block-hides-a-statement.md).
