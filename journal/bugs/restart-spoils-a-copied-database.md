# A restart or a restore spoiled a database made with `STRATEGY file_copy`

**Found by** independent tests of PostgreSQL's members and of backups.

**How it showed.** A database was copied, and a table of the template was truncated. Each replica that restarted then lost that table in the copy, and two of them outvoted the primary. A restore did the same, and passed `verify`.

**The cause.** The record says only "copy this folder". Every stop is a crash, so a start replays it on a template that is newer. A restore replays all its WAL twice.

**The fix** has two parts.

- The statement runs as `wal_log`, with a notice. A refusal was tried first and also works, but it would break programs for nothing.
- An adopted server, an earlier release and an archive can still bring such a record. Replay passes over it if the control file's recovery point is beyond it, since the copy was then made and synced before.
  The server drops a database without raising that point, so the library raises it. A base backup that spans such a record may have the rows in neither database, and is refused as damaged.

**Not chosen.** A restart point before each orderly stop, and between a restore's two servers, would not cover a crash. `reachedConsistency` is no test for "copied before": the copy itself can raise the recovery point to its own end, and then be cut short.

**The cost.** A large template now goes through the log.

**Tests.** The script of this name, `restore-spoils-a-copied-database`, `postgres-restart-changes-rows`, and for old records `postgres::databases`.
