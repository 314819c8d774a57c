# NOW() stood still in a request

**How it showed.** On MariaDB, one request updated a system-versioned row twice, and its history lacked the version in between. It was known before, and a reviewer of operations showed it at da5c29de.

**Cause.** With a replication library, the server reads its clock only once for a request.

**Fix.** The library moves the session's time on between two statements, unless `SET timestamp` has fixed it. No function of the server's does only that, so each start finds the field, and stops if it cannot.

**Test.** `mariadb::session::answers::each_statement_of_a_request_has_its_own_time`.

**Cost.** One more field of the server's that the library writes. Speed was not measured.
