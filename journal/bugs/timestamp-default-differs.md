# An ALTER gave a TIMESTAMP a default on some members only

With `explicit_defaults_for_timestamp = 0`, any `ALTER TABLE` or `DROP INDEX` gave a `TIMESTAMP NOT NULL` column `DEFAULT NOW() ON UPDATE NOW()`, or did not. One member was rebuilt, or all writes stopped.
A stock server does the same at random, which suggests that it reads memory that it has not set. A reviewer of the fault tests found it at da5c29de, with the fuzzer.

Whatever defines an existing table anew is now refused while that variable is off. `CREATE TABLE` still works. An options file may still turn it off, so that such a member starts and its backups restore.

The test is `mariadb::schema::parsing::no_table_is_altered_without_explicit_defaults_for_timestamps`. A cluster that has it off must turn it on in the sessions of its migrations.

An attack found that such a cluster could not load a dump, whose `DISABLE KEYS` is an `ALTER TABLE`. That defines nothing anew unless `alter_algorithm` is `COPY`, and now passes:
`mariadb::schema::parsing::a_dump_loads_though_an_options_file_turns_explicit_defaults_off`.
