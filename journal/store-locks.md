# Locks, unchosen versions and being deposed

**Problem.** Locks go at sequencing, so writers build on versions that the log may yet refuse. On being deposed all of
that must vanish, and each client must hear the truth, although the next epoch reuses the same *positions*.

**Nothing is undone.** All that is unchosen (the row table, the sequencer, the newest catalog, the waiting commits)
belongs to one `PrimaryTerm`, and the store under it holds only what is chosen. A deposed term is dropped whole, and a new
one starts empty. Waiters watch their own term's position and not the store's, or another epoch's transaction at the
same position would acknowledge them. Rolling back in place was only reasoned about: it keeps the cache warm, but puts
the subtlest code on the rarest path. The price of ours is that a new primary starts with no hot rows.

**One table** of 256 shards holds locks, unchosen versions and hot rows, so taking a lock also finds the row. A row
stays until the engine has its newest version; so a miss can read the engine with no snapshot. Rows that were only
inserted leave as soon as they may, or a ledger's stream of payments would push out its accounts.

**Deadlocks** are found by following one chain before each wait, under one mutex that uncontended locks never touch.
Getting a lock cannot close a cycle, since the new holder waits for nothing. Who gets it is in [hot-rows.md](hot-rows.md).
(Since rows can be [shared](sharing-hot-rows.md), the chain can branch.)

**The victim** was at first whoever closed the cycle, which needs nobody to be woken. But that is nearly always the
transaction that takes most locks. Since 1790133 it is the one that has locked and written fewest rows; a sleeper leaves
that count when it begins to wait, so uncontended locks pay nothing. Choosing the youngest was the alternative (not
built): it would let an old transaction that has done next to nothing undo a batch job. One transaction over 2,000 rows, among
twelve sessions that each update two:

| victim | in `sql/tests/session/deadlocks.rs` | short ones that failed there | on a cluster, for 10 s |
|---|---|---|---|
| closes the cycle | 0 of 50 committed | 5 of 7,589 | 9 of 1,351 committed |
| has done least | 50 of 50 | 416 of 6,185 | 441 of 441 |

A long transaction that begins with a plain read can still lose to short ones, by 1020. It should lock what it reads.

**Conflicts (1020)** need to know when a row last changed, also after it has left memory. Each stored row carries its
position (3 to 5 bytes). A deleted row carries nothing, so for a key with no row the snapshot is asked whether it had
one. A key that was inserted *and* deleted since, and then evicted, goes unnoticed; it is as the snapshot showed it, so
no update is lost. The check is made at the write, not at the lock, so `FOR UPDATE` does see the newest version.

**Schema changes wait for nobody.** A table's ID is the position that created it, so an ID is never reused and the
sequencer can refuse a commit to a table that has been dropped. Metadata locks were the alternative (not built): one
idle transaction would then block a `DROP`, and every payment queued behind it.

**No timer per commit.** A commit's timeout starts only when its primary is deposed, which the lease bounds.

**How we know that the tests can fail.** At 41a662a ten lines were broken by hand, one at a time: evicting unwritten
rows, taking a snapshot without waiting, missing a delete, publishing a whole batch when half was chosen, and so on. Each
failed at least one test. The randomized model test caught five of the ten, and one (a scan's merge) that nothing else did.
