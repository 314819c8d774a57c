# Open: a wrong secondary index is not noticed

**Found by** a review of the known issues.

**Problem.** An entry of a MariaDB member's secondary index is altered under a valid checksum. That member misses the row, and `synod verify` passes. An [old page](old-page-allows-an-overdraft.md) of an index is now noticed, but not a wrong one.

**Cause.** The comparison reads only the primary key.

**Tried, as statements on a member, and not built in.** Each ran on the script's table, and twice on 600,000 rows whose index fits the cache, on an overloaded machine. A plain scan of those took 7.5 and 8.3 s.

| Check | Finds it | Seconds | Why not |
|---|---|---|---|
| `CHECK TABLE` | no | 5.9, 7.8 | It said `OK` |
| `CHECK TABLE ... EXTENDED` | yes | not timed | It marks the index as corrupt, and reads through it then got 1712. It cannot be paced |
| A sum through the index, against one through the rows | yes | 0.2, and a scan | Both need one snapshot of the whole table, and the comparison goes by ranges of the primary key |
| Looking each row up through the index | yes | 10.0, 10.6 | See below |

The last fits the comparison: a range's hash could change only if a row is missing, so that sound members still agree with 97bbc832. But earlier builds have spoiled some indexes on all members alike.
In a rolling upgrade the first new member would be outvoted for such an index, copy the same one from a peer, be outvoted again, and serve nothing. So it needs a field of its own in the comparison, which older stores leave out. That is left to try.

**Test.** The script of this name in `tests/known-bugs`.
