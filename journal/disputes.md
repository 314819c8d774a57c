# A record that a store cannot apply

**Decision (2027-01-05, holds):** the store stops and keeps its rows; only a majority of voters that applied the record themselves
outvotes it; otherwise an operator rules, and the log remembers the ruling in its membership.

## The problem

A store that could not apply a record took itself to be wrong. It set its rows aside, replayed the log, failed again, and copied a
peer. With one wrong row planted on the primary, both replicas did that, and the wrong copy replaced two right ones. With a record
that nobody could apply, a crash of the primary left no peer to copy, and the cluster never came back. This overturns that part of
[engine-runtime](engine-runtime.md).

## Who counts the votes

| option | against it |
|---|---|
| The leader, from the stores' reports | More in Paxos and in every `Ack`, and followers would have to be told the result |
| Every store polls the others all the time | Idle cost in 200 clusters, and the primary hears up to a period late |
| **A stopped store calls the others, and each then counts for itself** | A primary that restarts while all who object are down takes writes again |

The last sends nothing without a dispute. Its weakness follows the rule that a store which is down has no vote.

A vote needs rows that met the record. So rows remember the position of the checkpoint that they came from, in a file inside the
engine's folder, which moves with them. A copy from *before* the record still counts, although it may share its donor's wrong row:
nobody knows since when a row is wrong, and after any rebuild no majority would be left. That is why outvoted rows are kept.

Writes stop when those who have stopped leave no majority, and not only when they are one. With two members or four, a tie is
as final as a defeat. The primary keeps its lease and refuses commits. If it stepped down, a client would get a router's timeout
in place of a reason, and no reads.

With wrong balances planted on a MariaDB primary at 500 payments a second, it refused writes 16 ms after the first replica had failed, with 13
more commits in the log. The exact position was known 1.5 s later. That was one run, on a busy machine.

## Finding the record

MariaDB merges up to 64 write sets, and a failed applier cannot be released, since the server would store its position. So the
runtime opens the rows again and feeds the engine one record at a time. That costs a restart, works for any engine, and gives a
failure that came from applying side by side a second chance. Until then the store reports a stretch. That may stop the writes, but
only those who have passed all of it vote against the store: at first I counted from its start, and then a replica that had stopped
at the very same record would have helped the primary to a majority.

A deadlock is no mismatch. At first it counted as one, and a loop of `LOCK TABLES ... READ` on both replicas restarted them every two seconds,
and stopped the writes. The server always picks the applier as the victim, and has no setting for that. So for this one error we keep InnoDB
from storing the position, and the applier tries again.

A schema change cannot be tried twice, and rows that stop inside one are discarded at the next start. So it is finished, and the
member stops at its result.

## Where a ruling lives

| option | against it |
|---|---|
| A transaction that says so | Needs a primary, and lies beyond the record at which every store has stopped |
| A new kind of entry, with a table in the base | A second thing for elections, bases, `force` and the simulator to carry |
| **A field of the membership** | It travels in every view, so large rulings are [bounded](bugs/rulings-run-out.md) |

The last took one variant of `Change` in the Paxos crate. A subscription sends the void records ahead of any batch that was chosen
after the ruling, so no reader can pass that point without knowing.

Rows at a position do not show whether they applied a void record or passed over it. They note the second, durably, before the engine is
given the record; rows without the note are replaced. Rows are set aside only once their replacement has arrived, so a trusted member that
dies meanwhile leaves the others as they were, and the record can still be voided.

Trusting a member rebuilds those that cannot apply the record, and leaves alone others that could. Nothing speaks against their rows,
and the [comparison](../docs/operating/incidents.md#stores-that-differ) goes on checking them.

One void is seldom enough on a hot row, where each later payment has the void one's result as its before image. So the command finds
those, and voids them in the same order if asked to.

## Readers that had the record before the ruling

The binlog server could send only what a majority of stores has applied. But then every reader would lag by the replicas' apply time, and
stand still while stores are down, to guard against something that should never happen. So it sends what is chosen, and a ruling records
where the log ended. A reader between the record and that point may have applied it, and is stopped; one beyond was served by somebody who
knew. That wrongly stops a reader which got the empty transaction and reconnects inside that stretch, which costs a new snapshot.

The archive keeps the record, and its catalog lists the voids. Each backup lists those that its rows passed over, and is never used if they
passed another.

## Before images on the row store

**Decision (2027-01-05, holds):** a replica checks every change before it publishes the batch. Hashes of recent changes vouch for most rows,
and the rest are read side by side. This overturns an earlier decision to check nothing.

A plain check on the applying thread had cut a replay from 176,000-192,000 Zipf payments a second to 69,000-77,000, and to 37,000-49,000 with
inserted keys. That is below a primary's rate, even with all rows in memory.

| option | against it |
|---|---|
| Compare only rows that happen to be in memory | Of two right replicas one would stop, and the other overwrite its row. That one and a wrong primary would then outvote the first |
| Check in the writer thread, which sorts the changes anyway | Readers have seen the batch by then, and the store has voted for it |
| One table of slots, each with its last change's position and row | Built first. Inserts that shared a slot with an unwritten change had to search every layer, and under a backlog most did |
| **All unwritten changes in an exact table, and updated rows in a cache** | Up to a tenth of `store.memory`, which a replica does not need for hot rows |

A hash can only pass a change. Any doubt ends in a read, so what a replica remembers never makes it stop. The hashes are of what the log
left, so a row that goes wrong in the engine while it is remembered is overwritten with the right one. A restart forgets them all.

A replica waits for its reads once a batch. So the runtime joins the batches that have arrived, up to 256 KiB, and one that is behind takes larger steps.

These are the ranges of three alternating runs on 32 quiet cores, with a million accounts in memory and caches that start cold. The first three rows are
`bench/peak steady apply --rate 120000 --seconds 15`, with all members and the client on that machine. The others are the example `payments`.

| | no check (57b1366) | one table of slots | as chosen |
|---|--:|--:|--:|
| p99 at 120,000 a second, ms | 4.7-8.1 | 8.1-824 | 7.1-12.5 |
| the replica's worst lag, ms | 7-13 | 45-174 | 14-19 |
| a backlog applied, payments a second | 297,000-320,000 | 153,000-180,000 | 279,000-289,000 |
| the store alone, Zipf | 273,000-292,000 | 150,000-186,000 | 249,000-259,000 |
| the store alone, uniform | 220,000-233,000 | 132,000-148,000 | 181,000-189,000 |

So replicas keep up, for about 6 µs more of CPU a Zipf payment. Where they share their cores with the primary, that shows in its latency: the median rose
from 2.2-2.4 ms to 2.9, and one run of the three missed a p99 of 10 ms.
