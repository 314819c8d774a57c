# The log node: one loop, one disk thread, and where the time goes

Built in f62ba1f. One thread owns the core and every socket of the commit path; connection tasks call the core directly, and it
is polled once when they have all had their turn. The alternative, a task for each connection on a pool of threads with channels
to the core, was not built: it adds two wake-ups to each message. The price of one thread is that nothing may hold it, which I
got wrong once ([bugs-log-node.md](bugs-log-node.md)).

Unless said otherwise, figures are from one 8-core virtual machine that held all three members and the client, with TLS, in
three alternating runs. It ran nothing else, but its own speed fell by a fifth and then by more within half an hour
(PostgreSQL's too; 993b2fe and df6fcf4 run alternately at the end were level), so compare only runs of the same commit.

## The log alone

`synod load-log`, 256-byte transactions, closed loop, 3 s a run, every byte read back and checked on both followers.

| in flight | at 993b2fe: millions a second | p50, p99 ms | at df6fcf4, machine slower | p50, p99 ms |
|--:|--:|--:|--:|--:|
| 8,192 | 1.44-1.97 | 3.2-4.8, 15-22 | 1.44-1.64 | 3.8-4.4, 19-26 |
| 32,768 | 2.14-2.43 | 12-13, 26-35 | 1.68-1.79 | 16, 33-44 |

The target of a million was met without tuning, because nothing is done for each transaction but a hash and a bit in the outcome
set. On the shared 32-core machine, at a load average over 100, the same command gave only 0.41 to 0.97 million.

The next bottleneck is the leader's loop thread: there it was 82% busy at 0.85 million. Of the process's samples, 14% were its
copies, 13% AES-GCM and 7% checksums. Encoding an `Accept` once for all followers would save a few percent, and was not done.
The disk cannot be far behind: at 2.2 million the three logs write 1.8 GB/s to it. I did not establish its ceiling (one buffered
`dd` gets 0.55 GB/s).

## One client: the target is missed

The target is two thirds of PostgreSQL's median with a synchronous standby. Synod takes **0.85 to 0.9** of it: 0.48-0.53 ms against
0.54-0.59, and later 0.55-0.62 against 0.62-0.73. The floor on that machine is about 0.19 ms: 150 µs until two of three
concurrent fsyncs have finished, and three loopback round trips of 14 µs.

One median commit, from a trace of every system call (`perf record -e raw_syscalls:*`, which adds a little):

| step | µs |
|---|--:|
| client to store; parse, run and sequence | 60 |
| to the store's pump thread, and on to the log node | 30 |
| leader to follower | 95 |
| follower's loop to its disk thread | 70 |
| write and fsync | 135 |
| back to the loop, and to the leader | 60 |
| leader to pump, to session, to client | 110 |

Eleven wake-ups of 10 to 35 µs each, and no single culprit. The trace suggested two cures, and both were built (df6fcf4, removed
in 294e84d). Six runs each:

| | p50 ms | CPU µs a commit | 256 clients, commits/s |
|---|--:|--:|--:|
| hand to the disk thread, then send | 0.546-0.619 | 739-837 | 57,564-60,112 |
| send, then hand to the disk thread | 0.576-0.608 | 761-821 | 57,267-64,723 |
| fsync on the loop thread itself | 0.546-0.630 | 658-785 | 58,828-62,730 |

I expected the last to save 80 µs. It saved about 25 in the median of the runs, which is within their spread, and it lets a slow
disk silence a node's beats, so that a stall becomes a failover. Neither was kept. What is left to try takes a wake-up away at a
time, such as a session sending its own batch when the pipeline is empty; it would take four or five of those. Busy-polling
would do it, and break the idle budget.

## What TLS costs

| | without | between processes | and for SQL clients |
|---|--:|--:|--:|
| 30,000 double-entry payments/s, open loop: p50 ms | 1.34-1.36 | 1.40-1.47 | 1.40-1.55 |
| the same: p99 ms | 5.0-6.2 | 5.6-6.4 | 4.7-6.0 |
| the same: CPU µs a payment, all six processes | 143-144 | 142-149 | 142-144 |
| `transfer.lua`, Zipf, 256 clients, at 993b2fe: commits/s | 75,323-81,727 | 75,734-79,917 | |
| the same at df6fcf4 | 60,290-67,128 | 58,400-60,073 | |
| the log alone, 32,768 in flight, at df6fcf4: millions a second | 1.89-1.97 | 1.68-1.79 | |

On the main job it costs about 0.1 ms and 2% (the median of six pairs, which range from -4% to 13%), since it is paid for each
batch and not for each transaction. On the log alone it costs a tenth. So it is on by default, also on loopback.
