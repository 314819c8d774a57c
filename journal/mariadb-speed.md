# Making MariaDB's commits fast

The aim was 30,000 uniform transfers a second at a p99 of 10 ms, over 1,000 connections. The first measurement gave 6,700 in a closed
loop. **This reached the rate, and not the latency**: 30,000 a second had a p99 of 76 ms. [Later work](mariadb-tail.md) took up
what is left below.

Unless it says otherwise, a figure is one run of 3 to 12 s on a quiet virtual machine of 32 cores, which also ran the replicas, the
log nodes and the client. They are rough: the settings that made 21,387 in a closed loop made 31,093 when offered 40,000.
Transfers a second, closed loop:

| who commits | round at `BEGIN` | run at once | 128 connections | 1,000 connections |
|---|---|---|--:|--:|
| each session, woken three turns ahead | yes | all | 9,140 | 6,659 |
| each session, woken three turns ahead | no | 32 | | 6,539 |
| one thread | no | all | 27,753 | 6,485 |
| one thread | no | 16 | | 23,493 |
| **one thread** | **no** | **32** | | **21,387** |
| one thread, and 8 appliers | no | 64 | | 27,073 |
| one unreplicated server | | all | 38,315 | 8,549 |

There were two separate limits at about 6,500, so removing either alone gained nothing at 1,000 connections.

## One thread commits for all

Commits must reach InnoDB in the log's order, and the server runs each on its session's thread. So every commit waited for a thread to
be woken and scheduled: over 100 µs, for 16 µs of work. Waking a session early did not hide that.

| option | against |
|---|---|
| Wake further ahead, or at real-time priority | It burns a core for each thread that spins, or needs a privilege. One thread that is preempted still stops all |
| Commit a chosen batch in any order | Its rows are disjoint, but readers would see no prefix of the log, and InnoDB keeps only the highest position, which would hide a gap after a crash |
| Roll sessions back, and apply the batch as a replica does | Twice the work, and the rows are unlocked in between |
| Call InnoDB's `commit_ordered` for the session, as the binlog's group commit does | It needs the layout of the server's C++ structures, and still a wake-up before each commit |
| **Borrow the session's thread** | A few lines of assembly, for x86-64 only |

Only the last was built. A session saves its registers and sleeps. The committer takes over its stack and its thread-local storage,
runs it from the log's verdict to the end of the commit order, and switches back. The server runs the same code as before and cannot
tell; [`loan`](../crates/engines/mariadb/wsrep/src/loan/mod.rs) says why. Sessions are then woken by a second thread, since that costs
as much again: 14 to 18 µs. Either thread would be full at about 60,000 commits a second. On other processors the sessions are just
woken, and commit for themselves.

Letting the committer poll, as the log's threads do, lifted one hot account from 1,686 and 1,733 a second to 1,808 and 1,771, on an
idle 8-core virtual machine. That was not worth a core, and was removed.

## No round before a write

`BEGIN` waited for a majority, and a chosen commit proves the same. The first idea was to put the round off in every transaction, until
rows are read. But the server sends each statement's OK before any hook could hold it, and "0 rows changed" is how a payment learns
that funds are short. So the round is left out only when the whole transaction is in one request, whose end can still fail. If that
ends without a commit, in a duplicate key, say, the round is made up for. A transaction of five round trips still pays it, and made
14,208 a second. Skipping it alone lifted 128 connections from 4,834 (under a profiler) to 7,080, on an idle 8-core virtual machine.

A write is safe without the wait only because it locks what it reads, so `READ COMMITTED` keeps the round.

## Only 32 at once

The collapse at 1,000 connections is InnoDB's, as the unreplicated server shows. A profile had a fifth of the time in spinning and sleeping under
`INSERT`. We take that to be the latches of the table's last page, since payments have rising keys. MariaDB has dropped `innodb_thread_concurrency`, and
its thread pool would park a worker in each commit. So the provider admits 32 one-shot requests at a time. A slot expires after 10 ms, so
waiting for a row keeps nobody out for long. With 8 slots on 8 cores, the cores idled while the next was woken: 10,565 a second against 18,664 with 32.

**A wrong guess:** on 8 crowded cores, `innodb_sync_spin_loops = 5` in place of 30 cut the p99 at 11,000 a second from 65 to 19 ms. On 32
it was the reverse, because a thread that sleeps on a latch is slow to come back. With 48 slots, 15 loops made 25,501 a second, 5 made 15,258,
and 0 made none. With 96 slots and 5 loops it collapsed to 2,172, so expiring slots do not save a server that is already that slow. The
default stays. More loops were not tried there.

## What was left

| on 32 cores | Synod | semi-sync | Galera |
|---|--:|--:|--:|
| uniform, closed loop, 1,000 connections (peers 256) | 21,387 | 14,198 | 6,336 |
| Zipf, closed loop, 64 connections | 4,809 | 3,064 | 4,357 |
| one hot account, closed loop, 4 connections | 853 | 706 | 846 |

The peers ran in another sitting. At 30,000 a second in an open loop, the median was 11 ms, and a replica was 98 transactions behind when asked, with
four appliers. Eight kept it no closer. On the 8-core machines, `bench/run` found that a p99 of 10 ms holds up to 13,400 uniform transfers a second,
and up to 1,010 to one hot account.

- A transfer costs the primary 476 µs of CPU on 32 cores and 202 on 8. With the replicas and the client, the machine is close to full.
- A seventh of the primary's time goes to sending five OK packets one by one. Corking the socket would make them one, but the server
  exports no way to find it.
- A hot row stays locked for a round and the wake-ups around it. That was 1.2 ms on 32 cores, which is too slow for the log's threads to
  start polling, and 0.6 ms on 8, where they do. Only committing before the log has chosen would avoid the round.
