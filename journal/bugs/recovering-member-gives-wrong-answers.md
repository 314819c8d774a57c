# A recovering member gave wrong answers

**How it showed.** On MariaDB, a member that was being rebuilt gave 1049 for its clients' database. For a moment at each start, `synod_role()` gave bytes instead of text.
The check of the promises found it at da5c29de.

**Cause.** The server lets clients in before the member has its rows, and before the library has made its functions return text.

**Fix.** Such a login gets 1040, [as on a replica that is behind](replica-denies-a-new-database.md). A session's first statement waits until the library is ready.
Logins are not refused as a whole, since monitoring asks such a member for its role.

**Test.** `mariadb::reads::freshness::a_member_that_is_being_rebuilt_denies_no_database_and_gives_text`. Without the fix, the bytes show only if its login comes early enough.

**Cost.** That wait, at a start. It was not measured.
