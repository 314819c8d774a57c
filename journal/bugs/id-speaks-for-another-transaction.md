# An ID spoke for another transaction

**How it showed.** On MariaDB, the ID of a declined payment, which wrote nothing, read `committed` once the session's next transaction had committed. And after a failed
`SET` or `SHOW`, an ID read `aborted` for the payment that followed. A reviewer of transactions found it at da5c29de.

**Cause.** An ID was spent only where a `BEGIN` ended or a statement failed, and by any failure but a `SELECT`'s.

**Fix.** It is also spent by each write or `CALL` under autocommit, by each `COMMIT` or `ROLLBACK` with autocommit off, and by each implicit commit of an open transaction. The server
says which statements commit first. A statement that is no transaction no longer spends it by failing, unless its error says that nothing was committed.

**Test.** `mariadb::session::id_owners::an_id_is_spent_by_a_transaction_that_writes_nothing_and_by_no_other_failure`.

**Cost.** A client that takes an ID, and under autocommit first calls a procedure or writes a temporary table, must take the ID afterwards instead. Speed was not measured.

**Attack.** Some seventy-five scripts were compared with da5c29de. The fix had made an ID read `aborted` for a payment that committed, in three ways: a procedure gave out an ID
that the session held already, and spent it by ending; with `autocommit` off, reading a program from `mysql.proc` counted as a transaction, which `BEGIN` ended; and `EXPLAIN UPDATE`
counted as a write. An ID also outlived a transaction that a `KILL` or a failing `LOCK TABLES` had ended. All are mended, and
`mariadb::session::id_owners::an_id_from_a_stored_program_or_before_a_kill_speaks_for_the_right_transaction` shows them. `EXPLAIN` is known only as a statement's first word.
