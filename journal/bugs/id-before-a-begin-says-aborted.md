# An ID read `aborted` though a CALL in its transaction had paid

Found by a reviewer of [another fix](id-before-a-call-says-committed.md). The siblings were found while fixing it.

**How it showed.** On MariaDB, a client took an ID, began a transaction and called a procedure, which rolled back and paid in another. The ID read `aborted`, so a retry paid twice. It was the same with an ID from after the `BEGIN`,
with a procedure that only has its own `START TRANSACTION` or a `TRUNCATE`, and if the client itself paid after the procedure had ended its transaction.

**Cause.** An ID was kept through a stored program only if no transaction was open at the call. Any other was spent with its transaction, though the client could not see that end.

**Fix.** An ID reads `aborted` only if nothing was committed before its client could know that the transaction was over. As soon as a program runs in the client's transaction, the ID is kept as for any call, and a later commit goes
under its sequel, so that it reads `unclear`. It is kept after the call too, until the client ends the transaction, gets an error that means "no", or asks again. If the transaction had not used a table, the program's first one gets the ID.

A deadlock in a `SET` of a procedure ends no statement, so a handler's first write would have had the ID itself. The rollback now counts at once.

A tester of this fix found three gaps. With autocommit off and no `BEGIN`, the ID still read `aborted` if the client paid after the call. A procedure that fetched the next ID after its rollback got the old one,
which the next `BEGIN` spent, so that payment read `aborted`. And whoever used the connection next could commit a second try, so a declined call read `committed`. The last two came with the fix. All now read `unclear`.

That tester and the next found two more, with autocommit off and no table used. A `BEGIN NOT ATOMIC` block that turned autocommit on left the ID to the next write, even after the client's `COMMIT`.
So did a program that fetched the ID after doing that, or after its rollback. Both read `committed`. They now count as ends of the client's transaction, as they do after a `BEGIN`:
see `an_id_does_not_pass_on_when_a_program_ends_a_transaction_that_has_not_begun`.

**Tests.** In `mariadb::session::id_owners`: `an_id_from_before_a_begin_is_not_aborted_if_the_call_pays_later`, `an_id_that_a_procedure_fetches_after_its_rollback_is_not_aborted_if_the_client_pays` and `a_deadlock_in_a_clients_transaction_leaves_its_id_unclear_only_if_a_handler_pays`.

**Cost.** Some IDs that read `aborted` now read `unclear`, though the later commit may be only a note. Until `synod finish-upgrade` such a commit gets 1235 or 1213, as it does after an ID from outside a transaction.
A lookup between such a call and the client's `ROLLBACK` closes the session, as it does for any open transaction. Speed was not measured.
