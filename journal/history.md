# History: one policy for trimming, filling and mending

[The core never reads the disk](core-never-reads.md), so something else has to look after the chosen entries.

## Decisions

**One question.** *Should this node hold the stretch that ends here?* Yes if a majority's stores have not flushed it; or, within
the byte budget, if some member needs it or it is among the newest 256 MiB. Trimming drops what gets a no, and filling
fetches what gets a yes, so the two cannot fight. The budget is [512 GiB](beyond-memory.md), but never more than the log leaves free on the disk.

**Damage is patched, not rewritten.** A bad record becomes a hole of exactly its slots, and a small `.patch` file covers it.
Dropping the whole segment would have been simpler, but then three members with one flipped bit each in the same
segment would lose it for good. Nobody builds an index at start: a file's name says what it holds.

**A reader does not wait at a hole.** We first planned to make the filler work in the order that the local store reads, and
to pin files against the trimmer meanwhile. Instead the reader asks a peer for the entries, and the filler goes its own
way. That needs no ordering and no pins, and a store can catch up on more log than its own node has room for. While the
reader is level with the filler, the same bytes cross the network twice.

**Filling yields** by syncing every 4 MiB, and by resting half of the time while commits flow. It asks the leader last.

## 20 GB behind

`bench/catch-up`, at a129c43, on one shared 32-core machine with a load average of 110 to 200. The lag was 256 KB
transactions, and 5,000 payments/s went on throughout.

| | |
|---|---|
| lag | 20.2 GB, all from the log |
| time to serve again | at most 132 s |
| peak RSS of the log node that served, and of the one behind | 114 MB, 118 MB |
| longest gap in payments when the primary was killed, with 19 GB still to go | 65 ms |
| p99 of payments before, and in each 10 s of catching up | 27 ms; 15 to 41 ms, and once 125 ms |

The run showed a wrong guess. `synod status` counted progress in transactions, and said 0% until the last ten seconds:
payments arrived faster than the large transactions before them were applied. It now counts bytes (a8307e2), from a
32-point profile of each log node's files. With 6 GB (759244e) it counted down 51, 26, 19 and 11 s over a catch-up of
at most 46 s. That run's p99 was worse, 46 to 256 ms, and its longest gap 234 ms.

## Outcomes

A day at peak is 2.6 billion IDs. One bitmap an epoch in memory would take up to 325 MB, and be written again before every
trim (reasoned, not built). So IDs go into *pages* of about a million, which are written once and leave a few bytes of
outline in memory. Ten million IDs took 3.6 KB in a row, and 1.3 MB with 30% of the numbers missing at random, which comes
to between 1 MB and half a GB of disk a day.

Every ID in any page is true, so pages from the live log, from files and from a peer are simply added up. Only "absent"
needs proof: one point, up to which the pages are complete. A damaged page moves that point back, and the code that closes
the gap after a restart closes this one too. If no member has either the entries or their outcomes, the node says
`forgotten` for those epochs and carries on.
