# A cursor's loop crashed every member

**How it showed.** A read-only user crashed each MariaDB member with a block that had `FOR r IN (SELECT ...)` under a `CONTINUE` handler. A clash of collations
or a time limit gave the error. A stock server crashes too, in `Field_row::sp_prepare_and_store_item`. Reviewers of the fault tests and of security found it at da5c29de.

**Cause.** The loop's first step learns the row's columns. When it fails, the handler returns to the next step, and the row is used although it was never made.

**Fix.** `wsrep/src/workarounds/row_types.rs` has such a handler return to the failed step itself. If that fails again, its error is fatal to the request. So no
program gets past the step without a row, be it a block, a procedure, a function or a trigger. Failing only the fetch would have left `r.x` and
`ROW TYPE OF`, which use the same missing row.

**Test.** `mariadb::commit::cursor_loops::a_handler_that_goes_on_after_a_cursor_has_failed_crashes_nothing`.

**Cost.** A program whose loop names a missing table, under a `CONTINUE` handler, used to go on after the loop, and now ends in that error. An `EXIT` handler
works as before. The library changes two words of one of the server's method tables, which it did not do before. Speed was not measured.

**Attack.** Some thirty-five programs with nested handlers, recursion and Oracle's syntax crashed nothing. But a handler that called a procedure whose own handler never
returned made the outer loop try without end. That is mended, and is in the test. `DO` passes over the fatal error of a function, and a block around it then ends with OK.
