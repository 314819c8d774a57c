# Hot rows when the client is in the loop

**Problem.** [Releasing locks at sequencing](hot-rows.md) helps a payment that arrives whole. One that takes five round trips
holds its first account through three of them, about 0.3 ms, so an account takes 3,400 payments a second however many cores
there are. `FOR UPDATE` also held it through a round of the log. On Zipf an eighth of all transfers touch the hottest account.

All figures are Zipf transfers from `synod load`, with three members and the client on one idle 8-core virtual machine, in runs of
4 to 6 s with the books checked. Its host was not quiet: one round was up to three times slower for both builds. The rates
tried were 2,000 to 4,000 apart, and the runs are short, so these are rough.

| payments a second | 5b3795b | now |
|---|--:|--:|
| five round trips: p99 within 10 ms in all of three alternating runs | 12,000 | 24,000 |
| the same, in any run | 16,000 | 28,000 |
| the same on one hot account, closed loop of 128 | 3,361, 3,449, 3,268 | 35,801, 36,867, 27,499 |
| `FOR UPDATE` in one query: p99 in ms at 6,000/s and at 40,000/s | 6.7, overloaded, 11.1 | 6.9, 10.6, 6.1 |
| `FOR UPDATE` in seven round trips, closed loop of 32 | 5,942, 6,444, 6,318 | 5,532, 6,234, 5,670 |

In the first rows the limit now seems to be the eight cores: one hot account is no slower than Zipf. **The last row did not
improve**, and is 3 to 10% lower. We did not find out why; log nodes now poll, on the same eight cores.

## Adders share the row (756719c)

`balance = balance + 5` commutes, and its only answer is "1 row changed". So adders reserve their amounts in *escrow* (O'Neil,
1986), and add them at commit under a latch that covers only building the record and sequencing it. A reservation is accepted
if every guard and the column's range hold whichever subset commits. The log still carries whole rows, so replicas know nothing of it.

SQL only picks the lock's mode. The ordinary code then filters, computes and counts on the row as it found it, and the store
checks that the write is what was reserved. A separate fast path would have been a second source of answers.

The arithmetic was the easy part. These were not:

- **The lock means more than the row.** Applications bump a parent row to keep others out, and then count its children. Sharing
  would have given them write skew. So before any snapshot or range search, a transaction upgrades all its shares. Locks on whole
  keys need no such care, since they are two-phase.
- **Upgrades deadlock.** "Update, then read the balance" is common, and two sharers that do it wait for each other. Letting the
  reader go first only moves the failure to the other's commit, after it was told "1 row changed". We found no way round
  it. So sharing is *earned*: 64 meetings make a row hot, and an adder that goes on to read chills it, even while it is still
  exclusive. An application that always reads never shares. One that rarely does can see a 1213 that it would not have seen.
- **Fairness.** Newcomers queue behind any sleeper, and the first sharer wakes all sleeping adders, so the two modes take turns.
  A waiter now waits for many holders, so finding deadlocks is a search and no longer one chain.
  Our first version starved anyway. An adder that was woken and found no room counted as overtaken, and went to the front. With 200
  sessions withdrawing from an account near its guard, four `FOR UPDATE`s of four timed out. A sleeper now keeps its place by a ticket.

Not built: applying increments under the sequencer's lock, which would lengthen the one lock that every commit takes; and
reordering a request to lock its hot rows last, which does nothing for interactive clients.

**Payments in one query gained nothing that we could measure.** At 45,000 double-entry payments a second, the primary's CPU for a
run was 22.6 and 24.7 s with sharing, 23.5 and 24.4 without, and 22.6 and 24.1 without spinning; p99 was 18 to 84 ms, in no
order that we trust. A third round overloaded all three. This machine cannot reach the rate at which that lock would be the limit.

It costs 8 bytes for each row in memory, and a small allocation for a row at which adders have met. Nothing runs when idle.

## `FOR UPDATE` within a request (8974397)

If more statements follow in the request, nobody is looking at the rows yet. They stay in the buffer and the transaction goes on.
Its commit, once chosen, proves both that they were chosen and that no later primary had acknowledged anything. Anything else
(a full buffer, the request's end, another kind of statement) waits first. If that wait fails, the rows are cut from the buffer.

## `FOR UPDATE` across round trips: what it would take

The client computes from the balance, so a hot row's cycle is a round of the log plus five round trips, about 1.3 ms here.
Three shortcuts were built (ac96d2c) and removed (4905b66). One run at each rate:

| | p99 ms at 5,000/s | highest rate with p99 within 10 ms | gives up |
|---|--:|--:|---|
| as it is | 8.1 | 5,000 | |
| a commit sequenced since the read arrived stands for its confirmation | 8.0 | 5,000 | nothing |
| that, and only a transaction's first locking read is confirmed | 5.1 | 5,000 | later reads may be stale |
| wait for nothing until `COMMIT` | (2.6 at 8,000) | 10,000 | shows rows that may never be chosen |

We expected the first to help. But the confirmation already runs beside the longer wait for the commit. The last doubles the rate,
and is what the default promises not to do: a client could act on a balance that never existed. Half the cycle is the log's round
and half the client's round trips, so doubling it honestly means halving both.

## How we know that the tests can fail

`serial_order.rs` runs random transactions near every guard and limit with sharing forced on, then replays the commits one at a time
on a store that shares nothing, and compares every answer. It passed 400 seeds. Five lines were broken by hand: the latch, the
upgrade before a snapshot, a stale version at release, the lower bound, and a guard's edge. It caught all five; the stories in
`hot_rows.rs` caught three. Its first failure was its own mistake: `id < 3 OR id = 3` is planned as one range, whose gaps are not locked.
