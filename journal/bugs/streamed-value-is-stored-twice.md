# A retry stored a streamed value twice over

**How it showed.** A tester of the clients found it, on MariaDB with no fault. After a schema change had aborted an idle transaction, Connector/J's retry with `setBinaryStream` stored `paidpaid` for `paid`.

**Cause.** The value is sent ahead of the execution. The server dropped the execution for the abort and kept the value, to which the retry's was added.

**Fix.** [The session is closed](driver-hides-an-abort.md) at an execution that meets an abort, if it has ever sent a value ahead. The first attempt missed that a request without an answer,
such as that value or the closing of a statement, made Synod forget that the client was in a transaction.

A tester of this fix found that a dropped batch (`COM_STMT_BULK_EXECUTE`) loses the types of its values, which a driver sends only when they change. The retry stored 4.6e18 for 2.5. Such a batch now
closes the session too, which `half_a_payment_does_not_commit_after_an_error_that_drivers_hide` checks.

**Test.** `mariadb::session::hidden_aborts::a_value_that_was_sent_ahead_of_a_dropped_execution_is_not_stored_twice`.

**Cost.** Such a client loses its connection where it got 1213.
