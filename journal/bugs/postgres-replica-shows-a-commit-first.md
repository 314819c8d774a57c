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

## A replica can also be the first to learn what is chosen

The outside check then saw a replica report position 28667, and the primary 28666 just after it. We had assumed that whatever a client has heard of is chosen *as the primary's store knows it*.
But each store hears that from its own log node, and the primary's can be the last.

| Option | Verdict |
|---|---|
| Confirm a position with a majority before each snapshot | It adds a round of the log to every request. Not built |
| Wait for every commit that has begun | Under load there is always one. Not built |
| Wait for the commits that the store has given to the log | Chosen. No replica can have more, and an ordinary commit is usually visible before it gets that far |

`synod_position()` and `synod_wait()` on the primary now report at least that far too. Their answers waited for that WAL already.

**The cost** was not measured. A request reads one more word, and a batch writes two. A commit that flushes before it shows itself, as a `DROP` or a two-phase commit does, now holds up new requests
for its round of the log as well as for its flush.

`the_primary_is_never_behind_a_replica_that_has_heard_first_what_is_chosen` freezes the primary's store between giving a commit to the log and hearing of it. Without the fix the replica
counted 1 row at position 13, and the primary then 0 rows at position 12. So rows could be stale, and not only positions.
