# A rebuild took a standby's wrong row

**Found by** an independent test of rebuilds.

**Problem.** A voter that had lost its rows copied a standby, which nobody compares. It served the standby's wrong balance and, as the primary, paid from it. On PostgreSQL the page then reached every member.

**Cause.** A recipient asked the primary last. With two full members the standby was therefore always first.

**Fix.** Standbys come last, and are asked only if each full member has said that it has no rows, has only a stopped copy, or has sent damaged ones. Order alone would not do, since a primary that restarts would be passed over. A full member that is silent or declines is waited for ten minutes, so that it does not keep the last copy from being used.

**Cost.** If the only full member with rows is lost, a rebuild begins ten minutes later, and then takes rows that nobody has compared. No test waits that long. A standby also copies a full member, though another standby may be nearer.

**Tests.** `tests/fixed-bugs/rebuild-takes-a-standbys-wrong-row.py` and `postgres-rebuild-takes-a-standbys-wrong-row.py`.
