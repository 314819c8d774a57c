# Early commit on MariaDB

**Problem.** A row stayed locked from its `UPDATE` until the log had chosen the commit. With Zipf payments the busiest account is in 18% of them,
so the whole cluster made about as many payments as that row could take rounds. [Beside its peers](before-early-commit.md) that was about 3,000 a second, where 30,000 are wanted.

**Decision.** InnoDB commits a transaction as soon as it is sequenced. The next writer may build on it, since the log cannot choose the second without the first.
A gate keeps such a commit from clients, a fence keeps it from files, and a restart undoes it. [The architecture](../docs/internals/architecture.md#early-commit) describes the three.

A prototype at 0f3f3aec showed what this gains by itself: 4,200 double-entry payments a second became 15,300 to 16,400, in a closed loop on 20 cores of a busy host, in single runs of a few seconds.
Transfers of five round trips went from 4,700 to 8,700, but *fell* to 2,800 if every answer waited. This entry is about making that safe. It has no figures for the speed of the final code.

## Where a commit waits

| Option | Why not, or why |
|---|---|
| At its answer, as in the prototype | The OK is encoded by then. A refusal would have to be forged as a packet, which cannot be done with compression. A procedure could also run on after a commit that is refused later |
| In wsrep's `release` or `commit_order_leave` | As far as we know the server holds the session's mutex there, which `KILL` and the process list need |
| **Just after InnoDB's `commit`, which is wrapped anyway** | The rows are free, and an error can still be raised. So 1290 and 1180 take the same way as before, and a session has at most one commit without a verdict |

We guessed that the server always gets to that call. It does not: if the file of its cache of row changes fails in a commit of two phases, it commits the rows and skips the rest.
The sweep of failing disks found that, in two runs of five, through an assertion. The gate now waits for a verdict that is still open.

## The turn

A session takes one lock, is sequenced, commits, and lets the lock go. Had each waited for its predecessor after being sequenced, every commit would wait for one particular thread to wake.
The runtime hears of a new batch only after the turn. The fence tells it earlier if it has to wait, since the session may be waiting for the fence.

A session cannot commit at once behind a step of a sequence or the result of a schema change, which must be chosen first. If it kept the lock meanwhile, a `NOCACHE` sequence would limit all commits to one for each round.
If it always let the lock go, newcomers would join a line of sleeping threads for ever. So it lets go only while such a record is outstanding. Behind a hold, as for a backup or a comparison, it keeps the lock and waits until it is chosen.
That stops commits for one round, which was not measured.

## The gate

The prototype judged a request by its text. The gate instead asks InnoDB's handler what the statement has locked, so prepared statements, procedures and `HANDLER` need no cases of their own.

- Plain reads rest on their snapshot. Otherwise each read of a long transaction would wait a round.
- Anything else rests on every commit so far. `last_seen` is the one place to make that finer.
- What a session has seen outlasts its request. Otherwise `UPDATE ... SET n = (@v := v)` and then `SELECT @v` would get around the gate.

Two gaps were found by reading the first version, and then shown by the test. `MATCH` is a plain read, but its index is outside the snapshot. And `SIGNAL` can give any text the number 1180, which passed unchecked.

**Not covered.** Estimates of rows, `AUTO_INCREMENT` counters and InnoDB's tables in `information_schema` show uncommitted work on any server, and so they show this.
A session can also pass what it has seen to another by the name of a user lock, or to a function that the machine's owner has loaded.

**The price.** A read on the primary waits for the commits in its snapshot, even with `wsrep_sync_wait = 0`. In the prototype that cost lone reads beside writes a third of their rate.

## The fence

- **InnoDB goes on filling a short block of redo while that is being written.** The prototype took its mark before it copied the block, so a commit could slip in between. We found that by reading InnoDB's source, and no test shows it.
  For the same reason there is no short cut that writes in place when nothing is unchosen.
- **A mapped redo log** was to be refused. But no setting keeps InnoDB from mapping on `/dev/shm`, and such folders worked before. So `mmap64` fails for that file, and InnoDB writes instead.
- **With `O_DSYNC`** InnoDB never syncs, so each write waits for the queue.
- **The proof at each start** rolls back an insert, flushes, and demands that a write and a sync came through. It refused two of our own test rigs at once. One preloaded a library that passed `pwrite64` on as `pwrite`,
  and the other one that made the system call for `fdatasync` itself. Exporting more names mended only the first. Synod's library now comes first in `LD_PRELOAD`, and passes its calls on to the next.

The prototype also queued the sync that follows the growth of a table's file, which stopped inserts for up to 27 ms there. That is not built.

## The way back

Once a term has ended with an unchosen commit in InnoDB, nothing more counts as chosen in that process. Otherwise the next primary's records, which have the same positions, would open the gate and the fence.

The first version restarted as soon as it had told its clients 1180, after 5 s without news, so that the recovery overlapped the outage. The story `majority-frozen` then found the one survivor down.
And where a majority is only away for a while, the commits are often chosen after all. So the member now waits to hear where its epoch closed, and restarts only if it must.

That made one wait endless. A commit can block inside InnoDB behind a sync of the redo log, either its own or that for a page which is being written. It then cannot answer at all.
A test that kept InnoDB writing pages lost an answer in one run of four, which led us to this. So the server does restart if a commit is still unanswered 2 s after the others got 1180.

One run at 1,000 payments a second, with a redo log of 256 MiB on a crowded machine, served again 2.4 s after its term had ended, with its 1,594 cached pages loaded.
The prototype took 18 s with 1 GB of redo. A full redo log of 8 GiB, the largest default, will take far longer than 30 s, and was not tried.
`bench/deposed-primary` times it under load. Single runs on crowded machines served again after 6, 7 and 9 s with 65, 127 and 231 MiB of redo to recover, and had two thirds or more of their pages cached.
With that middle amount, logs of 1 GiB and of 8 GiB took the same 7 s, so the file's size costs nothing by itself. That run was meant to fill the log, but the host took most of its processor time.

## What went

The committer's thread, the lending of threads, the corked socket and the rule of one batch at a time for hot rows all served commits that waited with their locks.
0f3f3aec has them all, and 00aa8e73 has lending in the present folders, as `wsrep/src/loan`. A one-shot request's answers are now collected in memory.

## Checks

`tests/system/mariadb/commit/escapes.rs` cuts a primary off during a commit, and tries 25 ways to see it. With the planted bug `no-gate` all 21 readers get an answer. With `no-fence` both exported files have the row, and the member is found to have diverged.
