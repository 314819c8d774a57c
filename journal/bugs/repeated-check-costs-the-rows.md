# A check that was run again cost a member its rows

**How it showed.** A reviewer found it by reading. A store is killed in a schema change, and at its next start the server crashes once it has listed the triggers, or dropped the rest of a `DROP TABLE`.
The rows were then set aside for good, though they were the last copy.

**Cause.** A run that crashes [is repeated](one-crash-at-a-start-costs-the-rows.md). The listing then found its own file in the way, and the drop missed the tables that it had dropped.

**Fix.** That file is removed before each run, and the drop says `IF EXISTS`. It still ends by asking InnoDB that all are gone.

**Test.** `a_crash_after_the_listing_of_triggers_costs_no_rows` and `a_crash_after_the_finishing_of_a_drop_costs_no_rows`, in `mariadb::schema::last_copy`.

**Cost.** None.
