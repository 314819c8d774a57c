# Five statements crashed the primary

They crash a stock server too. Three were cascades into an index on a virtual column, or a hashed key, of a table that the server had not opened: a child that was made after the statement
was prepared, a `SET NULL` that went on as an update, and a `NULL` for a primary key. Such an index is now refused in a table that a cascade changes, whichever of the two comes first.
A reviewer of transactions found the bug at da5c29de.

Test: `mariadb::rules::foreign_keys::no_cascade_leads_to_an_index_on_a_virtual_column`.

A reader got both past the rule with a copy that seemed to drop the key, and kept it: in an executable comment, or by `DROP CONSTRAINT` beside another `DROP FOREIGN KEY`.
For a copy, a key now counts as dropped only if a plain `DROP FOREIGN KEY` names it.

Cost: that refusal, at adoption too. A table that has both from an earlier build keeps them, and [has a fix of its own](inherited-virtual-index-crashes-the-primary.md).

The fourth was a function that made a temporary table with a default from a sequence, and inserted into it. The rule against such defaults saw no temporary table. The server's own check
of an expression now leads to us, so engine and spelling make no difference. Test: `mariadb::rules::crashes::a_temporary_table_takes_no_default_from_a_sequence`.

The fifth was `FOR PORTION OF` in a trigger that ran again after its handler had taken an error. We have not traced that inside the server, and refuse the clause when any stored program comes to it.
A prepared statement that had failed in the same way did not crash. Test: `mariadb::rules::crashes::a_stored_program_changes_no_portion_of_a_period`. These two cost their refusals.
