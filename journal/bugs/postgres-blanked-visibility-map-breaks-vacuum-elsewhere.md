# One member's blank visibility map broke the vacuums of the others

**Found by** an independent test of the fix for stale pages, the [notes of pages](../postgres-page-notes.md).

**How it showed.** After one member's power cut and two switchovers, every `VACUUM` of a table failed on the other members.

**The cause.** We took a blank page of the map to be always right. It is, for one server. But the record of a row's lock clears the frozen bit only if the primary had that bit.
So a primary with a blanked page left it set on the replicas. A later primary's vacuum passed over the page, and raised `relfrozenxid` beyond the lock.
Inserts, updates and deletes go by a flag in the table's own page, and so do not depend on the primary's map.

**The fix.** Replay clears the bit for both kinds of record that lock a row, whatever they say. That holds however the maps came to differ, as by a torn page.
Rebuilding a member whose map does not fit its note would not do, since one power cut can do that to all members.

**The cost.** A replica looks at a page of the map for each lock, and makes the map's file if the table has none. This was not timed.

**What is left.** A standby that runs without the library, or with that of 97bbc832, believes the record.

**Test.** The script of this name.
