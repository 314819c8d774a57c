# Statements that stopped a binlog replica

**How it showed.** A replica stopped at `/*!50000 CREATE TABLE copy LIKE tmp */`, at a view of a view, and at `SET STATEMENT innodb_strict_mode = 0`. A reviewer of operations found it at da5c29de.

**Cause.** The first was cut before the comment's end when its columns were spelled out. The others are a stock replica's ways: it needs a view's definer, and no event carries that setting.

**Fix.** The start of a copy is put together from its words, without comments. For a `CREATE TABLE` with that setting, a replica gets one group of `SET innodb_strict_mode = 0`, the statement, a `SET` back and `COMMIT`. Its filters still hold there. Other statements with that setting are open, and so is the view of a view.

**Test.** `mariadb::binlog::statements`.

**Cost.** By reading, a replica's own binlog gets the statement without those settings, so one that follows it still stops.

**An attempt that failed.** A replica was sent a statement that sets `innodb_strict_mode` inside a `BEGIN NOT ATOMIC` block that turned the setting off. It then followed `CREATE TABLE`, `ALTER TABLE` and `CREATE INDEX`.
But a replica does not apply `replicate_wild_do_table` inside a block. One with the filter that [the guide](../../docs/using/binlog.md) asks for ran a statement about a database that it leaves out, and stopped with 1049.
Where it has such a table, it would change it in silence. That is worse, so the change was undone.

**An attack** found that the group did harm to other statements, for which it was sent at first. After `STOP SLAVE` or a shutdown amid an `ALTER TABLE`, a replica with one applier finished the statement, left the group
unfinished, and ran it again at its start: it stopped with 1060 at a new column. That also hit statements which it had followed before. A kill while the statement waited did no harm, nor did a stop with four appliers.
So only `CREATE TABLE` has the group now, which a replica runs as `CREATE OR REPLACE`. The same test stops a replica amid an `ALTER TABLE`.

**The view of a view.** The replica opens the inner view as its definer. The stream would have to make an account with rights on the replica, or change the view's definer or security.
The first gives out rights on another's server, and the second gives it another view than the cluster has. The first was tried by hand, with a stock source that sent
such statements before the outer view. With a locked account alone, the replica stopped with 1356. With `SELECT` granted too it went on, and kept that account. But with the guide's filter it passed over both statements, and stopped with 1449 as before.
So that was not built. The second was not tried.

**Later attempts** failed too, each against a stock replica of 10.11.19.

| what the replica was sent | what it did |
|---|---|
| `SET innodb_strict_mode = 0` as an event before the GTID, so that the `ALTER TABLE` could stand alone | stopped reading with 1595: a group must start with a GTID |
| the `SET` and the `ALTER TABLE` in one event | 1064 |
| `EXECUTE IMMEDIATE` of the whole `SET STATEMENT` | kept to its filter, but passed over the setting as before: 1478 |
| a block with the `SET` and an `EXECUTE IMMEDIATE`, in the hope that the filter holds there | 1312, also for a table that the filter leaves out |
| `ALTER IGNORE TABLE` | 1005 |
| the outer view with `SQL SECURITY INVOKER`, or with a definer that the replica has | 1449 for the inner view's definer, as before |

What is left is to change the inner view, which gives every replica other rights than the cluster has, or to refuse both statements in the cluster, where they work.
