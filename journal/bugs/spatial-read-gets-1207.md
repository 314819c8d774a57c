# A `SELECT` with autocommit through a `SPATIAL` index got 1207

**Found by** an independent test of reads.

**Problem.** Every such query failed, on every member. After a `BEGIN` it worked.

**Cause.** A search of that index locks pages. With autocommit InnoDB allows that only if the search itself starts the transaction. But Synod's snapshot has started it by then.

**Fix.** If a statement has locked a table with such an index, its snapshot is taken as if inside a `BEGIN`. InnoDB then expects locks. The statement still ends the transaction.

Leaving the snapshot to the search was weighed and dropped, since a join may read another table first.

**Cost.** A plain read asks InnoDB for the kind of each index of its tables. That was not measured.

**Tests.** `tests/fixed-bugs/spatial-read-gets-1207.py`. Joins, procedures, functions, prepared statements, `LOCK TABLES` and other isolation levels were tried by hand.
