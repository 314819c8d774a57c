# History was dropped after a primary whose clock was ahead

**How it showed.** A review of other databases' bug reports suggested it. At 0f3f3aec a primary's clock was two minutes ahead, and another member took over. An `UPDATE` and a `DELETE` of system-versioned rows said OK, and kept no past row.

**Cause.** MariaDB ends a version at the time of the statement. If that is before the version's start, it leaves the past row out, or deletes the row outright. Only [commit times](../commit-clock.md) are corrected for a wrong clock.

The same happens with right clocks, and on a stock server. A statement takes its time as it begins. If it then waits for a row that a later statement changes, it drops that statement's version.

**Fix.** A change that would end a current version before its start gets 1205, with the number of seconds to wait. `DELETE HISTORY` and updates of columns without versioning end no version, and go on.

That alone would fail ordinary statements on a busy row. So an `UPDATE`, a `DELETE` or an upsert that reads a version which is newer than itself, and older than the clock, goes on with the present time.
A `REPLACE` has dated its new row before it reads the old one, so it gets the 1205. So does an update whose own trigger has moved the time, since its two versions would overlap.
Both checks lie in hooks that existed, in `history.rs`.

| option | why not |
|---|---|
| Never let `NOW()` go below the last commit's time, or below a row's start | One clock that is a year ahead would then date every later row a year ahead |
| Give statements the members' median time | The server reads its clock anew for each statement of a stored program, and for `SYSDATE()` and events, so it takes several new hooks. Clocks within the median's error would still need the check |
| Correct the row as it is handed to InnoDB | By then the server has turned a `DELETE` into a real deletion |

**Tests.** `mariadb::commit::history` plays eight kinds of change against a row that is dated ahead, and against one that is changed while they wait. Without the fix they say OK, and a version is missing.

**Under load,** once by hand, twelve sessions changed two versioned rows by updates, upserts and calls. 0f3f3aec kept 2,956 of each row's 3,825 versions. With the fix all 3,961 were kept, with no gap or overlap and no 1205.

**Cost.** A row that a wrong clock has dated cannot be changed until that time, except by a session that sets `timestamp` beyond it. A session that sets `timestamp` back gets the same error.
The rows of one statement can have two times. `NOW()` is still the primary's own clock, so it can go backward at a failover, as it does when a stock server's clock is set back.

**Plain tables.** At first an `UPDATE` or a `DELETE` looked through the table's columns for each row that it read. A statement now remembers the tables that have no versions.
The server's own flag would be cheaper still, but it lies at an offset that no start could verify. This is the library's share of `perf`'s samples in scans that change nothing, one run each:

| | 0f3f3aec | at first | now |
|---|--:|--:|--:|
| `UPDATE`, 5 columns | 4.4% | 5.2% | 6.4% |
| `UPDATE`, 201 columns | 1.2% | 6.8% | 1.7% |
| a `DELETE`'s subquery, 201 columns | 3.2% | 16.8% | 5.0% |

**Attack.** Twelve sessions changed three rows in each of six versioned tables: plain, partitioned in three ways, with triggers, and with a stored unique column. They used joins, upserts, `REPLACE` and `LOAD DATA`.
At 0f3f3aec each table lost 77 to 116 of about 1,300 versions. With the fix the three members stayed equal, and one version in 14,000 was still lost.
The server also drops a version that begins *at* the statement's time, and two sessions can begin in the same microsecond. That now counts as too early, unless the statement has made the version itself or the session has fixed its time.
`a_version_is_kept_that_another_statement_has_dated_to_the_same_microsecond` lost the version without that. A statement that has already made one version still takes any of its microsecond for its own.
With deletions, about one version in 100 began before the deleted one had ended, since an insert that waits for a deletion keeps its time. No version is lost by that, so it was left.
A later run kept all of 26,882 versions. It also showed that `AS OF` can miss a row in the first second of a partition by `INTERVAL`. A stock server does the same, and it [has been mended](past-version-is-pruned.md).
A review read both later changes and found no fault. Inserts, updates and deletes of a versioned table in one transaction gave the same history on the primary and on two stock servers that followed its binlog.
