# An ID outlived its attempt, and a pool's next user committed under it

**How it showed.** A tester of the clients found it, on the row store. With `autocommit` off a client took an ID, its first read got 1205, and it rolled back. The connection's next user was given the same ID
and paid, so the first client's lookup said `committed`.

**Cause.** `COMMIT` and `ROLLBACK` spent an ID only if a statement had opened a transaction.

**Fix.** With `autocommit` off they always spend it, as they do on MariaDB.

**Test.** `ids::without_autocommit_an_attempt_that_got_no_statement_through_spends_its_id`, among the row store's tests of sessions.

**Cost.** None is known.
