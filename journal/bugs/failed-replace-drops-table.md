# A CREATE OR REPLACE that failed had dropped the old table

The client got an error, and the old table was gone on all members.

**Cause.** The rehearsal ran under the character set of `mysql`, so our own rules could pass it and refuse the real table. And it stopped short of InnoDB, which rejects
a bad foreign key, a wrong option or too long a row only after the drop.

**Fix.** The rehearsal has the collation of the table's database. InnoDB then really makes the table under another name, with empty copies of its parents, and drops
it again (`trial.rs`). A replacement with a foreign key gets 1213 if another schema change came between that and its turn.

**Tests.** In `mariadb::replacements`, `a_replacement_that_fails_leaves_the_old_table` and `a_table_is_rehearsed_in_its_own_databases_character_set`. Also
`mariadb::private_state::a_replacement_whose_parent_goes_while_it_waits_leaves_the_old_table`.

**Cost.** A replacement makes and drops a table more, and one for each parent, while writes go on. That was not measured. Under `LOCK TABLES` of a parent for writing it gets 1205.
A trial of a system-versioned table, or of one with long rows, shows in its own database for a moment, and a crash can leave it there. Tables named `synod_rehearsal_...` are not compared.

**What failed.** InnoDB does not check the length of rows in `mysql`. A temporary copy showed it, but the server crashed at the next one, on a name that InnoDB already had.
