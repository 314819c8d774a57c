# synod_wait() succeeded, and the next read was below that position

**How it showed.** A tester of the clients found it, on MariaDB. A client with `autocommit` off had read before. It waited for its own payment's position, and then did not see the payment.

**Cause.** The function looked only at the member's position, and not at the session's snapshot.

**Fix.** It fails with 1205 if the transaction has an older snapshot, or one whose position is not known, as the row store does for a minimum position.

**Test.** `mariadb::reads::freshness::a_wait_fails_if_the_session_would_still_read_older_rows`.

**Cost.** Such a client must roll back first. A wait in the same statement as its read can get 1205 too, so send it by itself.
