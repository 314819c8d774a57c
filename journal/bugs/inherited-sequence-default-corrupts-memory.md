# An earlier build's default from a sequence corrupted the server's memory

**How it showed.** A prepared insert into such a table was run twice while another session inserted. That other insert failed, or the server crashed. A stock server does the same, and new tables cannot have such a default.

**Cause.** The server adds the sequence to the statement's list of tables, with a link back into the open table. A statement that is run again keeps its list, and writes through the link into a table that is now another session's, or is freed.

**Fix.** A prepared or stored statement gets 1235 where the server would make that link: for any write of the table, also through a trigger or a function, and for `DEFAULT()`. Plain statements go on, with their triggers and functions.
A check of each changed row, which caught one of the consequences, is gone.

**What failed.** Refusing only there crashed the server in the new test, at the second `CALL` of a procedure that has `SET @n = f()`. The server keeps the list of a stored statement whose tables it could not all open, and takes it for complete.
So the second run met the default without its sequence. Dropping the cache of routines would not reach a loop with a handler, or a prepared block. But all such lists belong to one session.
So a session that was refused once gets that table for no prepared or stored statement again, not even to read it.

A refusal as the table is locked, without the first, would come after the write through the link.

**Test.** `mariadb::legacy::inherited::a_default_from_a_sequence_is_refused_to_each_statement_that_may_run_again`. Without the fix the first `PREPARE` succeeds.

**Cost.** A prepared `UPDATE` or `DELETE` of such a table is refused too, though most did no harm. Telling them apart would need two more offsets in the server's classes. Until such a table has been opened, other writes pay one atomic load.

**An independent check** ran 20 statements three or four times each, as plain text, prepared, and in a loop with a handler, beside two sessions of plain inserts. They reached the table through views, triggers, cursors, a function
in a `CALL`'s argument, and a variable's default. Nothing crashed, and no plain insert failed. It showed two more costs. A prepared `DELETE` from a parent that cascades into such a table is refused.
And a session that was refused once also gets 1235 for a plain statement whose trigger or function writes that table, until it reconnects.
