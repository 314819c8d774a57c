# A malformed START TRANSACTION doomed nothing

**How it showed.** On the row store, `START TRANSACTION READ WRTE` got 1064, and the statements that had been sent behind it each committed alone. A reviewer of the runtime found it at da5c29de.

**Cause.** A syntax error left the request without passing the place that decides what an error does to the transaction.

**Fix.** It passes there, and the parser says whether the malformed statement began with `BEGIN` or `START`.

**Test.** `failures::statements_sent_behind_a_malformed_begin_do_not_commit`, among the row store's session tests.

**Cost.** After such an error the client must send `ROLLBACK`, as the reference always said. Speed was not measured.
