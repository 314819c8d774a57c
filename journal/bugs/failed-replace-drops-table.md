# A CREATE OR REPLACE that failed had dropped the old table

The client got an error, and the old table was gone on all members. A reviewer of schema changes found it at da5c29de.

**Cause.** The rehearsal ran under the character set of `mysql`, so our own rules could pass it and refuse the real table. And it stopped short of InnoDB, which rejects
a bad foreign key, a wrong option or too long a row only after the drop.

**Fix.** The rehearsal has the collation of the table's database. InnoDB then really makes the table under another name, with empty copies of its parents, and drops
it again (`trial.rs`). If another schema change came between that and its turn, all this is done again, while writes wait.

**Tests.** In `mariadb::rules::replacements`, `a_replacement_that_fails_leaves_the_old_table` and `a_table_is_rehearsed_in_its_own_databases_character_set`. Also
`mariadb::schema::private_state::a_replacement_whose_parent_goes_while_it_waits_leaves_the_old_table`.

**Cost.** A replacement makes and drops a table more, and one for each parent, while writes go on. That was not measured. Under `LOCK TABLES` of a parent for writing it gets 1205.
A trial of a system-versioned table, or of one with long rows, shows in its own database for a moment, and a crash can leave it there. Tables named `synod_rehearsal_...` are not compared.

**What failed.** InnoDB does not check the length of rows in `mysql`. A temporary copy showed it, but the server crashed at the next one, on a name that InnoDB already had.

**The attack.** A user who wrote to a trial's table in its short life **stopped all writes**, and anyone could make a table of that name, which nobody compared. Both are
now refused (`nothing_is_logged_about_a_trials_table`). The old table was still lost to a `DATA DIRECTORY` on a second partition, which the trial also made, to a key's name that was too
long, used twice or InnoDB's own, and to names too long for a file. Definitions such as `CHECK (t.id > 0)` failed under the rehearsal's name, and had worked before. All are mended:
see `a_trial_makes_no_file_in_another_folder`, `a_definition_is_judged_as_under_its_own_name` and `a_replacement_whose_files_cannot_be_named_leaves_the_old_table`.
A second trial has replaced the 1213 that a replacement with a foreign key got after any other change (`a_replacement_is_tried_again_if_another_change_came_before_its_turn`).
It waits a second for each lock, and then gives 1205. A `REFERENCES` in a comment that begins with two dashes and DEL had the trial copy a table that its user could not see,
and show the copy's definition for a moment. Only the refusal of that spelling in every schema change stops this. Plain references and skipped versioned comments showed nothing.

A crash could leave a trial's partitions without their definition, and the scrub then gave the member's rows up as damaged. It now passes over a trial's tables
(`the_scrub_passes_every_kind_of_sound_table_and_names_what_is_damaged`).
A trial's foreign keys counted in the sum that is taken before an `ALTER TABLE`, so a crash in that cost the rows too. They no longer do (`a_recovery_does_not_miss_a_trials_foreign_key`).
