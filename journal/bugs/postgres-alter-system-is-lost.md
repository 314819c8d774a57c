# A switchover undid `ALTER SYSTEM`

**Found by** three independent tests: of other systems' bug reports, of rights, and of the runbooks.

**How it showed.** The default isolation level fell back from `serializable` after a switchover, and an account was overdrawn.

**The cause.** `postgresql.auto.conf` is a file of one member, and the router hides which.

**The fix.** The statement is refused, and the error names `ALTER DATABASE`, `ALTER ROLE` and the options file. A reset still works, so that old settings can be cleared.

**Tests.** The script of this name, and `postgres-switchover-forgets-alter-system`.
