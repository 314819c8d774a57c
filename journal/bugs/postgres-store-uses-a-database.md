# The store's own sessions made `CREATE DATABASE` fail

**The problem.** In the outside check, `CREATE DATABASE` got 55006 three times, though no client was in `template1`. A backup's checkpoint could cause that too. Renaming or dropping a
database could fail while the comparison read it, and `WITH (FORCE)` did not help an owner who is no superuser. And without a `template1` there was no backup, rebuild or comparison.

**The cause.** Those statements lock out new logins, and then wait five seconds for the sessions that are there. The comparison kept its first session in `template1` while it logged in to the first database,
which is `template1`. So each waited for the other.

| Option | Verdict |
|---|---|
| Close the first session first, and keep all sessions short | A checkpoint or a slow disk can still take five seconds |
| A database of the store's own | The comparison must read the others anyway |
| End the store's sessions in the hook before the statement | The store can log in again before the statement has its lock |
| Give the store's sessions the flag of autovacuum's workers | Chosen. The server ends those under its lock. It also cancels one that has held up a schema change for `deadlock_timeout` |

`WITH (FORCE)` checks its rights before it looks at that flag, so a hook gives such sessions to the user who drops their database. The store tries again when it loses a session, and takes any of three databases.

The test is `postgres::databases`. Without the fix its first `CREATE DATABASE` got 55006.
