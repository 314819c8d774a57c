# Replicas parsed a schema change under other settings

`SET STATEMENT explicit_defaults_for_timestamp = 0 FOR ALTER ...` stopped all writes, and so did `old_mode` there, and a setting before `CREATE VIEW`. The primary parses a statement
before its own settings hold, and replicas afterwards. The server logs a view without them. [The list of what may be set](set-statement-crashes-replicas.md) ends these three.
Their test is `mariadb::accounts::rights::a_schema_change_sets_only_listed_variables`. The SQL fuzzer met the bug first, and a reviewer of schema changes traced it at da5c29de.

So did a statement that was prepared under one `collation_connection` and executed under another, and a block that ran in another `sql_mode` than it was parsed in.
The server remembers only a prepared statement's mode and character set, and nothing of a block's.

Now `wsrep/src/schema/parsing.rs` notes the five settings that the parser reads: as a statement is prepared, as a routine is loaded, and as each run of a program starts. A schema change
is logged only if they are the same now. A block must not follow `SET STATEMENT`. The parser also dates the first partition of an `INTERVAL`, so that must be parsed as it runs.
This replaces the search for two fields of `Prepared_statement`, and a guess at a program's first mode which an inner call could mislead.

The tests are `mariadb::schema::parsing::a_prepared_change_runs_only_under_the_settings_of_its_preparation` and `a_change_in_a_program_runs_only_under_the_settings_in_which_that_was_parsed`.

It costs those refusals, for which `EXECUTE IMMEDIATE` serves, and one more replaced method of the server's. Each instruction of a stored program does a little more, which was not measured.

An attack found a sixth form. The parser works out the bounds of partitions, so `VALUES LESS THAN (UNIX_TIMESTAMP('...'))` that was prepared in one time zone and executed in another stopped all writes.
A bound can also take the date of its parsing, or `default_week_format`. In a statement that was parsed earlier, a bound may now have only listed words, and `UNIX_TIMESTAMP` if the zone is the same.
The test is `mariadb::schema::parsing::a_partitions_bound_is_logged_only_as_the_parser_has_worked_it_out`. Packages, repeated executions and other variables that were changed in between did no harm.
