# A second FULLTEXT index after a crash emptied the first

**Found by** an independent test of another fix.

**Problem.** A member crashed, and a second such index was added before the table was searched or written. That member's first index then lacked the recent rows for good, and `synod verify` passed.

**Cause.** InnoDB keeps the newest documents in memory, and after a crash reads them again only at the table's first search or write. Adding an index saves what is in memory, and notes all documents as saved.

**Fix.** A start searches each such table once, before it applies anything. That covers rebuilt and restored rows too. Rebuilding the table for each new index was not tried: it would copy all rows, and as far as we know InnoDB rebuilds no table with two such indexes in place.

**Cost.** A start does the work of each table's first search. It was not measured. By reading, a table whose indexes are all `IGNORED` keeps the bug, since it cannot be searched.

**Test.** `tests/fixed-bugs/second-fulltext-index-after-a-crash-empties-the-first.py`.
