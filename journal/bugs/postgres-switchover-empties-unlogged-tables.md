# A switchover emptied unlogged tables

**Found by** an independent reading of the manual, which admitted it. A stock server keeps such rows through an orderly stop.

**The cause.** They are in no WAL, and every stop of a member is a crash.

**The fix.** `UNLOGGED` is ignored with a notice, for tables and sequences. A refusal would have broken migrations and test suites that use the word only for speed.
The statement's tree is changed in a copy, since a procedure may have cached it. `EXPLAIN ANALYZE` makes a table without passing the hook, so its statement is looked into.
`EXPLAIN ANALYZE EXECUTE` of a prepared `SELECT INTO` passes even that. So a second hook refuses any unlogged table that still gets as far as being made.

Tables that exist already stay unlogged, and each store names them at its start. To alter them unasked would hold a lock for as long as a rewrite takes.

**The cost.** Writes to such tables go through the log.

**What is left.** An independent test of the fix found that a publication `FOR ALL TABLES` now takes in such a table, which then needs a replica identity for its updates.
Giving it `REPLICA IDENTITY FULL` would mend only half of that, since a subscriber would still need the table. It is a known issue.
So is the slow promotion with a thousand older unlogged tables, whose script now makes them through the catalog.

**Tests.** The script of this name, and `postgres-restart-changes-rows`, which tries each way to make one.
