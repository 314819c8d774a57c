# A refused statement's table counted

A refused `CREATE TABLE t ... SELECT` wrote its definition before InnoDB was asked. Beside a `DROP TABLE t`, that draft hid the drop from the
primary's digest, and both replicas stopped. Beside the comparison it failed `synod verify`, since the table was listed and locked. A reviewer of schema changes found it at da5c29de.

The statement is now refused before it locks or writes anything, if its text is plain. For the other cases, a draft [counts as
absent](crash-in-rename-false-alarm.md) in a digest, and the comparison leaves out a listed table that the server then does not find.

Tests: `mariadb::maintenance::false_alarms::the_table_of_a_refused_statement_counts_for_nothing`, and
`a_draft_counts_as_absent_and_other_words_for_the_same_as_no_change` in the server's crate. Cost: such a statement gets 1235 even where it would have
got another error first.
