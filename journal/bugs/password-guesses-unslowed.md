# Guesses at passwords were not slowed

**How it showed.** On MariaDB, one client tried about 800 passwords a second. None was slowed, logged or counted, so `SynodLoginsDenied` could not fire. A reviewer of security found it at da5c29de.

**Cause.** Only the row store did those things.

**Fix.** The provider counts, logs and delays the error of a failed login. Before [any answer](strangers-take-all-connections.md), each name and address waits in a queue that lets a hundred wrong passwords through in a second.

**Test.** `mariadb::accounts::users::wrong_passwords_are_slowed_logged_and_counted`.

**Cost.** A right login waits behind the guesses for its name from its address, as on the row store. Accounts with another method than `mysql_native_password` are delayed, but not queued. Nothing was measured.
