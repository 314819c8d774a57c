# A schema change killed InnoDB's purge, which later filled the memory

On MariaDB, with a table that has a hashed key or an index on a virtual column, a server could begin to take about 450 MB more each second, purge nothing, and never finish a shutdown.
All members run the same changes, so all three of one cluster did. 0f3f3aec does the same. It showed when reading ahead was tried beside schema changes and unusual keys.

InnoDB's purge takes a metadata lock on each table that it works on. A replicated schema change interrupts whoever holds such a lock, and `wsrep_handle_mdl_conflict` does not spare the purge.
The purge's sessions run no statements, so they never forget an interruption. Most of its work ignores that. But `open_purge_table` fails with 1317, and the purge tries again at once without freeing anything.

The server then calls InnoDB's `abort_transaction`, where the library already had a hook. That now takes the interruption back if the victim is one of the server's background sessions. The schema change waits for the purge's round, as it did before.
A time limit on the shutdown was not tried, since it would leave the leak.

**Wrong guesses.** We first blamed the shutdown, until the two members that were still serving had 16 and 28 GB. Then a first attempt to repeat it failed, though a debugger showed the interruption.
The purge uses its sessions in turn, so the harm comes many rounds after the schema change, and on another table.
A first fix called `THD::reset_killed` after InnoDB's abort, and deadlocked on the victim's mutex, which is still held then.

The test is `mariadb::maintenance::holdups::the_purge_goes_on_after_it_was_in_the_way_of_a_schema_change`. Without the fix the server passed 1 GB within seconds. The fix costs nothing outside an abort.
