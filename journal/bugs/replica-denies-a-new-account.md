# A replica denies a new account (open)

**How it shows.** On MariaDB, a replica that is behind gives 1045 for an account whose creation has been acknowledged.

**Cause.** The server checks a password against the accounts that it has, and asks for no strong read first.

**Why it is open.** A wait [as for a database](replica-denies-a-new-database.md) would come before the password is known to be right, so any stranger could hold a login's place for 5 s.
No fix was tried.

**Test.** `mariadb::freshness::a_replica_that_is_behind_denies_no_account`, which is expected to fail.
