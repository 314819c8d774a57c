# Session limits: one interrupt, one budget, and steps

At 5b3795b any user could stop the cluster, in six ways that looked unrelated. Each was run on real processes, on four
cores of a busy machine, before and after.

| | 5b3795b | now |
|---|---|---|
| Four 2 MB `SELECT`s on each member, whose clients then leave | no commit in 45 s; the lease went round every 5 s; SIGTERM was ignored | 12,541 commits, longest gap 0.03 s, no failover |
| A 10 KB `SELECT` with 800 `MAX(b)` of one 8 MiB row | 6,474 MB resident | 1041, at 1,102 MB |
| 30 prepared statements of 4 MB | 4,262 MB | 1041 |
| Clients that leave in the middle of a long wait | their locks and places stayed; every member refused logins | freed |
| Sessions that the store has ended, whose clients never close them | out of descriptors in 10 s; the store stopped | it ran on |
| 900 schema changes at once, among 9,000 tables | payments stopped for 0.77 s | 0.01 s |

## Stopping a statement

The usual way is a flag that every loop and wait checks. Our own loops showed what is wrong with it: all of them yielded,
and the wedge was *inside one row*. So a statement is a future, and it is cancelled by **dropping it**. That covers every
wait there is or will be, with no code at the wait. It was cheap because rolling back was already only letting go, and
because the session notes what is at stake before a statement starts. One thing was not safe to drop: a half-written
buffer would have been sent again from its start. The outbox now remembers how far it got.

**Commits.** The danger is error 1317 for a payment that is in the log. `begin_commit` and every interrupt take the same
lock, so one of them is first. An interrupt of the statement that comes second is ignored until the verdict. An interrupt
of the session is not made to wait, or a deposed primary's `synod_wait_ms` of a year would bring the zombies back. It
breaks the socket first, so the client sees only a lost connection, which is true of any commit. The mirror image was
easier to miss: a `COMMIT` that is interrupted *before* it starts must not leave its transaction for the next `BEGIN`.

**A watchdog, not timers.** A task that is computing can watch neither a timer nor its socket, so something outside has
to, and then it may as well watch everything. It looks five times a second while there are sessions. It asks for
`POLLRDHUP`, which sees the end of a stream behind requests that have not been read. A client may half-close and still
want its answers, and the router passes that on, so only a request that is a second old is cancelled for it.

## Computing without yielding

| option | why not |
|---|---|
| An evaluator that is itself `async` | It is recursive, so each node would be boxed; and parsing, planning and sorting would remain |
| Send large statements to other threads | Ten kilobytes of text can copy gigabytes. The cost depends on the rows |
| Refuse a row that costs more than some amount | Whatever admits a 64 MiB value also stalls a thread for a long time, again and again |
| **Try here; if it runs long, start again on a thread of its own** | chosen |

None of the first three was built. The fourth needs pieces of work that are harmless to repeat, which we call steps. That
property answers two more questions for free. A step touches nothing shared, so **a panic in a step** is caught, and a
panic anywhere else still stops the process. With one planted in `LENGTH` the client got 1815 and its locks were freed;
with one in `VERSION()`, outside any step, the store aborted. And a step says what it allocates, which is the budget.

Long steps take turns at half as many cores as there are SQL threads. We also ran them unrestricted, leaving it to the
kernel. Commits of one client in 3 s beside 48 endless statements, on four cores, two runs:

| no such statements | half the cores, in turns | left to the kernel |
|--:|--:|--:|
| 4,087; 3,311 | 3,285; 2,423 | 615; 461 |

## Memory

Sizes are estimates, made where memory is taken. The allocator's own per-thread counters would be exact, but exist only in
the binary, and report an allocation after it is made. The estimate is close where we looked (1,102 MB against a budget of
1,074 and 83 at rest). Within a step it only adds, so a row that builds and frees a gigabyte of strings is refused too.

The first 128 KiB of a session are outside the budget. A user can therefore use the budget up and refuse others their large
statements, but not their payments. There is no budget for each user.

## What a payment pays

We meant this to be nothing, and it is not. A payment that is parsed, run and rolled back took 54,000 to 57,000
instructions at 5b3795b, and takes about 71,000 (cachegrind; other changes to the session fall in between). On the busy
machine that was 2 to 4 µs, where a whole payment costs the primary about 80. We had suspected the locks and the clock.
About half is `memcpy`: futures and plans are moved more often. Writing a step's result in place changed nothing beyond
the noise, so the plainer code stayed. Planning a prepared statement once would remove a good part of the steps.

A second look, with callgrind and a payment of two updates and an insert, found no large move to remove. Of 68,000
instructions `memcpy` took 3,200, the allocator about 6,000 and the lexer 9,500, and nothing else more than 2,200.

## The rest

- **The catalog** was copied at each schema change, under the sequencer's lock and again on the thread that renews the
  lease. Moving the copy elsewhere would have left the replicas with it, so it is now a persistent map (`rpds`) and there
  is no copy. It was also bounded in tables but not in bytes.
- **Descriptors** are shared out at start, from the process's limit. A socket that has no room to linger is just closed.
- **Lookups.** IDs are dense, because outcomes are bitmaps, so they cannot be made hard to guess. The asker's name goes
  with the question to the primary instead, which alone knows who holds an ID. Another user hears `pending`. One `SELECT`
  used to abort 50 payers of 50, and now aborts none.
- **Wrong passwords** wait half a second: one client that waits for its answers gets 2 guesses a second, not 1,500. One that
  does not wait was bounded only by the places for logins, until the checks themselves were throttled: see [floods](floods.md).

## What a reviewer found

Each was done by a read-only user, on real processes, on four cores of a busy machine.

| | before | after |
|---|---|---|
| 17,000 lookups that may wait an hour, each cancelled at once | The log node kept them all, on 1.7 cores, and a committed ID read `pending` | 0.1 cores, and `committed` |
| 130 sessions each send 15 MiB, and one byte of their next request | 2,015 MB resident, outside the budget | 89 MB |
| 130 slow readers of small columns, in a scan that has read a 20 MiB row ahead | 2,803 MB | 1,132 MB |
| 12 sessions send 60 MiB of comments before `SELECT 1` | 227 commits in 12 s, longest gap 1.4 s | 2,374, and 0.25 s |
| As many idle sessions as the store takes | No payer and no administrator could log in | Read-only users get half of a primary's places |

Dropping a statement cancels only what is in this process. A message to cancel a lookup would be exact, but needs a table of
open questions at the log node. Instead the client asks again, for twice as long each time, from 100 ms up to 2 s.

**Reads under way.** A row is counted once it has been read, because its size is not known before. Up to 512 threads read at
once, so 200 sessions that kept reading one 20 MiB row took the store to a peak of 5.2 GB, with a budget of 1 GiB. A fixed
limit on reads would slow the payments of every store whose rows are mostly on disk. So each read takes room for the largest
row that the engine has ever held, out of 256 MiB. That costs nothing until a row exceeds 512 KiB. The peak is now 0.64 GB.

That bounded memory, and not time. Beside 400 read-only sessions that kept reading one 60 MiB row, one payer's updates of cold
rows nearly stopped. These are payments in six seconds, one run each, on six cores of a busy machine; alone it made 5,900 to 8,800.

| | readers fetch by key | readers scan |
|---|---|---|
| As it was | 21 | not run |
| A gate of their own for the primary's locking reads | 28 | not run |
| Rows over 512 KiB are never copied from the cache on a SQL thread | 8 | 1,740 |
| **Both** | 3,939 | 3,570 |

Our first guess, the queue at the gate, was only the second cause. The row was in the cache, so its readers never came to the
gate: they copied it on the SQL threads. Once they did come, the payer queued behind them. A payment's plain `SELECT` that misses
the cache still does. The gates also never narrow again, even when the row is deleted; a bound for each table would mend both.

**An administrator's way in** had two holes. A hundredth of fewer than 100 sessions was none; it is now rounded up. And with 900
sessions open and the budget used up, `SHOW PROCESSLIST` was itself refused for want of memory, so the culprit could not be
found. An administrator's list is no longer counted.

## The cost at saturation

Closed loop over 1,000 connections, on 32 cores that ran nothing else, in turn with 5b3795b, three runs each. At 7c5165d (30 s):
98,000, 110,000 and 130,000 payments a second, against 123,000, 125,000 and 133,000. At 0e77eb4 (25 s, on a busier host): 95,000,
99,000 and 116,000, against 92,000, 113,000 and 121,000. The ranges overlap, but both medians are about an eighth lower. That
covers every change between those commits, not only these limits. At 30,000 a second p99 was 3.5 to 4.0 ms, against 3.5 to 4.3.
