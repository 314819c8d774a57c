# Range writes and the snapshot

**Problem.** Two transactions read a hold, deleted it by key prefix, and refunded it. Both committed. A write looks for its
rows in the newest state and checks each one that it locks against the snapshot. A row that had been deleted since, or no
longer matched, was never locked, so nothing was checked. Keys named in full were safe, because they are locked even
without a row. We claimed to pass Hermitage's G-single with a write predicate, but our story deleted `v = 18`, the *new*
value, where Hermitage deletes `v = 20`. Retelling a test in our own values had removed the very thing that it tests.

| option | |
|---|---|
| Find the rows in the snapshot, as PostgreSQL does | The textbook. But writes would have two meanings, with and without a snapshot, and would silently pass over a row that `FOR UPDATE` has just shown |
| Take the snapshot at `BEGIN` too | Every `balance = balance - 5` on a hot account would then fail with 1020 |
| Conflict on any change inside the range | Cheap to state, but a filter without a key covers the table, so any commit would fail it |
| Find the rows in both, and fail if they differ (chosen, f78fd89) | A write that succeeds is right under either meaning |

Only the last was built. It costs a second scan, and only for a range write in a transaction that has a snapshot; payments
by key do not pay it. `ORDER BY` and `LIMIT` apply to both scans, so a change beyond the limit is no conflict.

**Checks.** Hermitage's cases now have their own values. Each is told after a plain `BEGIN`, where the snapshot waits for the
first read, and after `WITH CONSISTENT SNAPSHOT`. Three (G0, OTV, PMP with a write predicate) end differently, because a
transaction that has read nothing simply comes after the other instead of failing. Only G-single failed before the fix.

The random test runs six sessions on sixteen keys, and replays the commits in the log's order on a model. It failed before
the fix. After it, 500 seeds gave 245,355 commits, 76,032 conflicts and 21,668 deadlocks, with no wrong answer.

**What it leaves out.** Writes without a snapshot are tried only on rows that always exist, since gaps are not locked and the
result would otherwise depend on timing. And a write that leaves a row as it was makes no new version, so `SET v = v`
cannot be used to force a conflict; use `FOR UPDATE`.
