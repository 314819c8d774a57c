# A replica denied a new database

**How it showed.** On MariaDB, a replica that was behind gave 1049 at a login, for a database whose creation had been acknowledged. A `SET` of a system variable there ran the former body of a function.
It was known before, and the check of the promises showed it at da5c29de.

**Cause.** The server asks for no strong read before it chooses a database, or before a `SET`.

**Fix.** Before a login, a change of user or `COM_INIT_DB` gets 1049, the member waits as for a strong read and looks again. The server cannot take the choice up again by then, so unless the
database is really missing the answer is 1040. A `SET` waits first if it calls anything but a few built-in functions.

**Test.** `mariadb::reads::freshness::a_replica_that_is_behind_denies_no_database_and_no_function`.

**Cost.** Such a client must connect again. A login to a missing database takes a round to the majority, and 5 s without one. So does a `SET` that calls another built-in function. Speed was not measured.
