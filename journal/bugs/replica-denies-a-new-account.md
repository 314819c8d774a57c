# A replica denied a new account

**How it showed.** On MariaDB, a replica that was behind gave 1045 for an account whose creation had been acknowledged. Who found it was not recorded.

**Cause.** The server checks a password against the accounts that it has, and asks for no strong read first.

**Fix.** Before a member other than a current primary denies a login, it confirms that it has every commit, [as for a database](replica-denies-a-new-database.md). If it cannot, or if it has applied a schema change
since the login began, it says 1040. The name plays no part, so a stranger learns nothing about accounts. The wait is a second at most, which a silent client gets too, and it counts toward the delay of a denial.

**Test.** `mariadb::reads::freshness::a_replica_that_is_behind_denies_no_account`.

**Cost.** A wrong password gets 1040 from a member that is behind or cut off. A login that succeeds waits for nothing.

**Attack.** A primary also gave 1040 for a wrong password, since a record that only stores its position counted as a change of accounts. Now only a schema change that an applier runs counts:
`mariadb::reads::freshness::a_primary_denies_a_wrong_password_beside_schema_changes`. On a replica, a wrong `COM_CHANGE_USER` within 10 s of the login still gets 1040 if a schema change came between them.
