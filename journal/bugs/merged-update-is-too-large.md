# A merged update stopped every replica, and every restore

**The problem.** An applier [merges all updates of a row](../applying-payments.md) in a job. InnoDB's undo record for an update must fit one page. It has the old value of each changed column, and every indexed prefix if one of those changes.
In a table with four prefixes of 3,000 bytes, one update changed an indexed `BLOB`, and the next a column of 7,000 bytes. Each fitted on the primary, and the merged one got 1713.

Both replicas stopped at that record, and no writes were taken until they had restarted and applied it as it was logged. A restore has no second attempt, so it failed, and `backup verify` called the archive broken.
No release had this bug.

**How it was found.** The rules for regrouping argue from keys and locks. A review asked what else can make a change fail that succeeded in steps, and tried InnoDB's limits.

| Option | |
|---|---|
| Leave out tables with long prefixes, or wide rows | It mends this limit only, and needs a copy of InnoDB's arithmetic for each page size. |
| Give a restore the second attempt that a replica has | Writes would still stop, each time that a client sent such a transaction. |
| **Roll a failed regrouped job back, and apply it as it was logged** | It covers any limit, and any mistake in the rules that ends in an error. The victim of a deadlock was rolled back like that already. |

Later jobs may have applied their early parts by then. That is safe, since the job's footprint has every row that either form writes, and every parent that either form locks.
An error that points to a damaged file gets no second attempt, so that the scrub runs as before.

**Cost.** A replica that really differs tries each job once more before it stops. The second attempt could hide a wrong rule from the tests, so its warning has the words `could not apply`, which they look for.

The test is `mariadb::apply::regrouping::updates_that_are_too_large_to_merge_stop_no_replica_and_no_restore`. Without the fix its restore failed.
