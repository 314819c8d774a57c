# A failing disk had rows committed without their trigger

A tester of another fix found it. A primary that could not look up a table's file of triggers as it opened the table acknowledged inserts without running the trigger, also after the fault had ended.
All members got those rows. da5c29de does the same.

**Cause.** The server takes any failure of that lookup to mean that the table has no triggers, and caches the table so.

**Fix.** The library answers that the file is there, unless the system has said that it is not. The server then reads it, or fails to open the table.

**Test.** `mariadb::commit::failing_disks::no_row_is_written_without_a_trigger_that_cannot_be_looked_up` fails without the fix.

**Cost.** One more function of the C library leads through Synod's. While such a fault lasts, a table without triggers may not open either.
