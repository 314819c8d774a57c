# A payment read `aborted` after a `DO` had spent its ID

The SQL fuzzer found it, in seed 95041. With `autocommit` off, a client took an ID and sent a `DO`, which a `KILL QUERY` met. That said OK. The client paid and committed, and every member called the ID `aborted`.
A deadlock does the same, and so does the build before.

**Cause.** The server rolled the transaction back, which spent the ID. A client was told of a rollback only if it had sent `BEGIN`, or if an earlier statement had run. This one had nothing to lose but its ID.

**Fix.** A transaction with an ID counts too, so the statement gets 1213.

**Test.** `mariadb::commit::dropped_errors::a_first_statement_that_is_rolled_back_with_its_id_says_so` fails without the fix.

**Cost.** A first statement that a `KILL QUERY` rolls back under an ID gets 1213 in place of 1317.
