# A replication slot on a former primary skipped rows, or filled the disk

**Found by** an independent test that started from other systems' bug reports.

**How it showed.** After a switchover and one back, a subscriber got payments 1 and 12, and no error. In `postgres-left-slots-prevent-a-failover`, two former primaries kept all WAL until they were full, and nobody could take over.

**The cause.** A slot is a file of one member. The next primary knew nothing of it, and vacuumed the catalog rows that decoding needed.

**The fix.** A start drops each slot that reaches back to a term of its member after which another was the primary. A standby that meets such a timeline while it has such a slot starts again.
The rule needs no new state, since a timeline's epoch names its member. So it also clears the slots that an earlier release has left.

**Not chosen.** Emptying `pg_replslot` after every term would cost a cluster of one member its slots at each restart. Dropping them by SQL needs a standby that admits sessions, and could lose the race with the next promotion.

**The cost.** A consumer gets an error after a change of primary, even if that comes back, and must make its slot and its copy anew. A former primary with slots restarts twice.

**Tests.** Both scripts, and a unit test of `Timelines`.
