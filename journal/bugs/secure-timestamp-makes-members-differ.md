# secure_timestamp gave each applier its own clock

With `secure_timestamp = REPLICATION` in an options file, `ADD ... DEFAULT NOW(6)` gave each member other values. With `YES`, the first update of a system-versioned row stopped all writes.
Under those values an applier does not take the time that is logged. A reviewer of transactions found it at da5c29de.

The store now starts only with `NO` or `SUPER`, spelled out. The variable cannot change while the server runs.

The test is `mariadb::rules::unrepeatable::no_option_gives_an_applier_its_own_clock`. An operator who has another value must change it before the upgrade. `SUPER` keeps every configured user from setting the time.
