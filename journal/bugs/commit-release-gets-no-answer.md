# COMMIT RELEASE got no answer

**How it showed.** On MariaDB, `COMMIT RELEASE` committed, and its client got a lost connection. So did a `COMMIT` under `completion_type = RELEASE`, and `ROLLBACK RELEASE`.
It was known before, and reviewers of the promises and of transactions showed it at da5c29de.

**Cause.** With a replication library, the server sends no last answer to a session that it is about to close.

**Fix.** The library sends the OK itself, if the request has ended with a `COMMIT` or a `ROLLBACK` that succeeded, and has had no last answer. A first attempt waited for the end of the request,
which the server never reports for a prepared statement. A request that goes on after the `RELEASE`, and a stored program that has one, still get no OK, since their rest has not run.
Nor does an `EXECUTE` of one in a request that has a semicolon.

**Test.** `mariadb::session::answers::a_commit_that_releases_its_connection_is_answered_first`.

**Cost.** That OK has no warnings and no flags. Speed was not measured.

**Attack.** 6,077 commits in eight forms, text and prepared, raced kills, schema changes, time limits, switchovers, a paused log node and shutdowns. No OK lacked its rows, and none came twice.
It is answered with TLS, with compression and through the router too.
