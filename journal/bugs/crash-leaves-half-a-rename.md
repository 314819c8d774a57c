# A kill left triggers that named the old table

After a kill inside `ALTER TABLE ... RENAME`, some `.TRN` files named the old table. `synod verify` passed, and a later `DROP TRIGGER` stopped all
writes. The server moves a table's `.TRG` and then rewrites each `.TRN`, and its recovery looks only at the first. A `.TRN~` could stay too. A reviewer of schema changes found it at da5c29de.

A start after a crash inside a schema change now has the server list the triggers, writes each `.TRN` that disagrees anew, and removes the unfinished
files.

Test: `mariadb::maintenance::false_alarms::triggers_follow_their_table_through_a_kill_in_its_renaming`. Cost: such a start runs the server once more if there are
triggers. That was not measured.
