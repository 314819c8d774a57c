# A PostgreSQL replica could show a commit before the primary did

**The problem.** A client saw a row on a replica, or was told `committed` there, and then did not find the row on the primary. It was found by reading.

**The cause.** A commit record can be tapped, chosen and replayed before its own process has left the server's list of running transactions.

| Option | Verdict |
|---|---|
| The tap holds a commit back until it is visible | A commit that drops a file, and any two-phase commit, flushes first. That would deadlock |
| Wait in a hook of the parser or the executor | Too late: above `READ COMMITTED` the snapshot is taken before any of them |
| Wait in the gate | Too late as well, since the rows have been read |
| Wait as the client's bytes arrive, in `recv` | Chosen. Whatever the client had heard before it sent them is chosen by then |

Each committing process sets a bit and notes where the WAL ended. A request waits only for those whose note is below what is chosen, so it usually reads two cache lines and goes on.

**The cost.** All requests wait for such a commit, as for the local flush of a `DROP` or a two-phase commit. So nothing may keep a process there. One that waits for a lock is passed over, since it has no record yet.
Its messages are held, since its client may not be reading. A `COMMIT PREPARED` inside a block never sets the bit, because after a savepoint its failure would have left it set. A process that hangs there costs the member its lease.

`the_primary_shows_every_commit_that_a_replica_has_shown` freezes a process between its flush and its visibility. Without the fix the replica counted 1 and the primary then 0.
