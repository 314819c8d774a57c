# A member whose disk had failed said that a table does not exist

The check of the promises found it, 3 ms into a power cut: an `UPDATE` of a table that a new trigger had closed got 1146. da5c29de does the same.

**Cause.** The server takes any failure to open a table's definition for a missing table.

**The first fix** put 1040 in place of 1146, if the statement had failed to open a definition. But `DESCRIBE` and `SHOW INDEX` still said 1146, a view said 1356, and `information_schema` and `SHOW TRIGGERS` left the table out and said OK.
Synod did the like itself: while it could not read the foreign keys, rows passed [its rules](inherited-unfit-key-wakes-at-a-restart.md) unjudged. And if it could not read a definition, it kept "no rules" until the next schema change.

**Fix.** A failed read is never "nothing there".

- If the server cannot open, look up, list or read a definition or a database's folder, for any cause but its absence, a client's statement is interrupted. Whichever error comes of that becomes 1040 (`wsrep/src/files/unread.rs`).
  A schema change that is under way keeps the server's error, since that is logged and compared.
- Synod's rules read definitions through one function, which notes a failure. A verdict that rests on one becomes 1040, and is not kept (`provider/src/rules/definitions.rs`).
  An applier that needs a definition for a `FULLTEXT` index restarts instead, since a refusal there would count as a difference.

**Options.** The plan was to replace the answer as it is sent. That would miss `INSERT ... SELECT FROM information_schema`, and a program's handler for 1146, both of which commit first. An interruption reaches those.
We then replaced the error in the audit plugin, and `DESCRIBE` still said 1146: a plugin does not hear of the errors that `information_schema` handles itself. So the library now stands in for the server's function that raises all errors.

**Tests,** in `mariadb::commit::failing_disks`. Each of `nor_is_it_when_its_columns_are_listed`, `no_trigger_and_no_database_that_cannot_be_looked_up_is_called_missing` and `no_row_passes_unjudged_while_the_foreign_keys_cannot_be_read` failed without the fix.

**Cost.** Like any 1040, that error keeps an open transaction from committing. One definition that cannot be read fails each listing that includes it, and the first writes after a schema change if it has a foreign key.

**An independent check** found two faults, and each has a test that failed without its fix.

- A name that no database can have, such as `ibdata1` or 60 Chinese characters, got 1040 from `information_schema` where 0f3f3aec found no rows. A client would have retried for ever.
  The server raises one error for any folder that it cannot list, so the system's number in that message is now read too (`a_name_that_no_database_can_have_is_not_taken_for_a_failing_disk`).
- A definition that could be read but was damaged still counted as "nothing there". A listing left out its columns and said OK. And the server goes on writing a table that it has open, so Synod's rules judged it as having none:
  two writers overlapped in a `FULLTEXT` index, and a phrase missed a row. A file that does not parse now counts as not read. A plain use keeps its 1033, which starts the search for damage
  (`a_damaged_definition_is_not_taken_for_one_without_rules_or_columns`). Damage that leaves a file well-formed is not seen here, since it has no checksum.

A login to a database that cannot be looked up got 1040 and harmed no other session. A procedure that committed and then met such a table got 1180, which named that commit.
