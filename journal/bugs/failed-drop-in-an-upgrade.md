# A failed `DROP DATABASE` costs older members its collation (open)

**How it shows.** Two members of three are upgraded from da5c29de. A `DROP DATABASE` drops one table, and fails at a foreign key of the next. After its next start, the third member has the server's default collation for that database.

**Cause.** The server deletes `db.opt` first. This build [writes that file back](failed-alter-database-stops-writes.md), and da5c29de does not. A replica must run the statement, since it has dropped a table.

**No fix was tried.** The older member's behaviour is given. Newer ones could lose the file too until the upgrade is finished, but then all would have a wrong collation instead of one. `ALTER DATABASE` should mend it, which was not tried either.

**Test.** [The script](../../tests/known-bugs/failed_drop_in_an_upgrade.py), which is expected to fail. It needs a build of da5c29de in `OLD_SYNOD`, so CI does not run it.
