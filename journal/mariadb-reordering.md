# Hot rows on MariaDB: the hottest row goes last

**This was [taken out again](bugs/reordering-shows.md),** because clients could tell. 97bbc832 has the code.

**Problem.** [The lanes](mariadb-hot-rows.md) left the hottest row held for over 400 µs, while the rest of its payment ran. That bounded the cluster at about 10,000 payments a second.
The profile is flat: the parser has 4% of it, and no other function of the server's has 1%. So the work had to leave the hold, since it could not be made much smaller.

**Decision.** When a transaction comes as one request, the provider runs its plain statements coolest first.
That nearly doubled the closed loop. **The aims of 20,000 and 30,000 at a p99 of 10 ms are still missed,** and a `CALL` or a payment of round trips gains nothing.
[Runners](#runners) added almost half again in a trial, and [were built later](mariadb-runners.md).

Unless it says otherwise, a figure is one run of 2 s in a closed loop of 256 connections, with every payment checked. Three members and the client shared 32 virtual cores of an AMD EPYC of family 25.
Two equal runs made 17,942 and 18,857. A star marks a run in which the host took up to 1.2 cores, and in which the same closed loop made only 14,294. 2a318e4c has the switches, on a later base than was measured.

## Each step by itself

| | a second | held + idle, µs | the primary's CPU, µs |
|---|--:|--:|--:|
| As it came | 9,304 | 414 + 88 | 821 |
| The inserts go ahead of the updates | 17,162 | 244 + 47 | 889 |
| **The hottest update also goes last** | **17,942, 18,857** | 147 + 97 | 981, 937 |
| The same with `--inserts-first`, which made 15,864 without reordering in another sitting | 20,038 | 136 + 113 | 920 |
| With 12 runners; with 16 | 23,596; 26,656 | 108 + 10; 119 + 29 | 682; 687 |

Putting the hottest row last adds little today, because the hand-over grows as the hold shrinks. It is what lets runners pass the 18,900 a second that 244 + 47 µs allow.

| Other payments | as they came | reordered |
|---|--:|--:|
| All to one account | 1,236 | 5,084 |
| With foreign keys, where only the updates change places | 5,932 | 5,965 |
| Uniform, where nothing moves. The host took 0.2 and 0.8 s | 16,735 | 15,720 |
| Zipf again, after those on the same cluster | 5,805 | 7,274 |

We do not know why that cluster had become so slow by the end. The host took nothing then. So the first two lines may be low too.

**The price** is 25 to 30 µs to read a request, a second run of each request that fails, and a hook into the connection's reads. Nothing is read while nobody waits for a row.

**The roofline.** A hold of 147 µs allows 37,000 a second, and we make half of that. Eight cores were still idle. The commit's turn took 350 µs with its wait, against 49 on runners,
so we take the bound to be the kernel's waking and placing of threads.

These changed the rate by no more than equal runs differ: 12 or 20 permits (though 12 cut the CPU to 756 µs), 2 or 8 spinning waiters, spinning without `PAUSE`, spinning five times as long for the turn,
giving the turn to the hot holder first, one purge thread*, a larger `query_prealloc_size`*, and huge pages for the server's code and data (before reordering).

## What a client could have told

The first design only kept out triggers and foreign keys, and ran a request again after an error. Each line here was found by reasoning, and has a test.

| It could tell by | So |
|---|---|
| A deadlock, although all of its payments lock in one order | A reordered statement never waits in InnoDB. It waits in its lane, looks for a circle itself, and gives way |
| `NOWAIT` or `SKIP LOCKED` meeting a row that is only ever locked after one that it holds | Such a statement waits for the reordered requests, and stops new ones for ten minutes. The first of a transaction, as for a queue of jobs, does not |
| One account's entries no longer rising in time or in `AUTO_INCREMENT` order | A statement that takes the time passes nothing, and an insert into a numbered table stays put with all after it. **That leaves out many real payments** |
| Its ID reading `aborted`, because of our rollback | The ID is put aside meanwhile |
| `SET TRANSACTION READ ONLY` being forgotten, for the same reason | Such a session is left alone |
| A warning, or "0 rows" below `REPEATABLE READ`, where that locks nothing | Either has the request run again |
| A `KILL QUERY` being swallowed | The second run fails with it. One that lands in the moment between the two runs may still be missed |
| A trigger that is made after the plan | Each statement checks the catalog's version once it has opened its table |

## A collapse that never ended

The first version passed all tests, and then fell to a fifth of its rate on six crowded cores, and stayed there. Permits expired after 10 ms, so a stall let hundreds of requests queue for the hot row with their cooler rows.
A request that ran as it came met them in circles, and each circle made another such request. The figures are from those cores, with 600 connections, so trust only the counts and the large ratios.

| | a second | run again, in 6 to 8 s |
|---|--:|--:|
| The first version, in its two bad runs | 1,066, 1,010 | 2,224, 2,773 |
| Reordered requests queue ahead of the others: the worst run | 1,352 | 2,433 |
| Also, only eight may begin for each hot row: the worst run. This was dropped | 1,010 | 2,780 |
| **They have 32 permits of their own, which last 500 ms:** seven runs, four with the hot row held for 0.4 s | 3,416 to 8,301 | 4 to 201 |

Queueing ahead did not matter in those seven. It stays so that a queue of other clients cannot tie up all 32 permits, which is only reasoned. No test plays the collapse.
Offered 42,000 a second over 1,000 connections, the cluster made 13,030*, which is 91% of its closed loop just afterwards, and did not fail over.

## Runners

A dozen polling threads borrow each session's stack from its first write to the end of its commit. We had guessed that this was worth a sixth at best. It is worth far more, and needs no text.

| | without | with 12 to 16 runners |
|---|--:|--:|
| One request as it came, in another sitting | 10,315 | 14,228 |
| Reordered | 17,942 | 26,656 |
| `--inserts-first` | 20,038 | 26,634 |
| Uniform | 15,720 | 24,200 |
| With foreign keys | 5,965 | 11,030 |
| One `CALL`, 128 connections | 10,690 | 13,928 |
| Prepared statements, a round trip each, 128 connections | 3,302 | 2,938 |
| 18,000 offered over 1,000 connections for 4 s* | 15,062 | all, at a p99 of 12.4 ms |
| The primary's CPU for a payment at 4,000 a second, µs. The first is not reordered | 956 | 1,679 |

**The trial is not safe, unlike [what was built from it](mariadb-runners.md).** A runner that waits for a lock or a disk is not replaced, so a dozen such waits stop all writes. The easy cure is to take a runner only if one is idle,
but that made only 19,248. So the gain needs the queue. What remained was to give a runner back before any sleep, to replace one that blocks, to leave out payments of round trips, and to run the fault tests on that.

## The tail is still not explained

The bad second after about 200,000 payments was not caught. The one long run with tracing lost 48 s to the host, and fell behind at 14,000 a second. Counts on a crowded machine showed this much:

- It is not InnoDB's flushing, since no page was flushed in 271,000 payments. It is not a large table that grows in a fresh mapping: neither the server, the log node nor the client mapped a megabyte near there.
- Two things happen at about that *time*. Each log node first scrubs its files 30 s after its start, and the members compare their rows for about 5 s, soon after. Neither was shown to hurt.
- Once a second the primary copied its process list and InnoDB's list of transactions, to see whether writes were held up. It now does so only while nothing commits. That gain was not measured.

## A second reading

Someone who wrote none of this read it, and sent the same random requests to a stock server and to Synod, comparing the bytes of every OK and error, and the rows. Only the optimizer's flag for "no index used" was left out.
That found [seven faults](bugs/mariadb-reordering-could-be-told.md). One let any writer end the primary's process, and one gave a wrong result. None lost a payment or made one twice.

- **The parser held.** The requests had twelve kinds of table, 17 forms of a key, seven modes, and two-byte character sets. Before the fixes, 1,261 of 4,335 were reordered in the longest run. After them, 657 of 3,108 were, and none of those differed.
- **IDs held.** About 49,000 payments on three members met `KILL QUERY`, time limits, lookups, switchovers and schema changes. Each answer and each ID agreed with the rows.
- **The fault harness reaches reordering as it is.** Two seeds of six episodes reordered at least 2,050 requests, and ran 158 again. Every promise held, as in two more seeds after the fixes. Nothing asserts that it goes on reaching it.

These remain. The first was measured, and the others are only reasoned:

- A time limit starts again with the second run. Behind a locked table, a limit of 1 s ended the request after 2 s.
- The binlog and `synod tail` have a transaction's changes in the order in which they ran.
- Our rollback of an insert can deadlock two others who wait to insert the same key, as any rollback can. They would otherwise have heard of a duplicate.
- A trigger that is made just after the last reordered statement could read its `ROW_COUNT()`.

## What went wrong

A whole sitting measured nothing but runners, because a check of the session's settings was wrong and no request was reordered. The tests now count the reordered requests.

## One search

At df44124e `bench/run --rows main` found **9,040** a second, at a p99 of 6.4 ms, while the host took 65 s in 166. Probes held 12,100, and the closed loop made 15,001.
Full runs at 12,100, 11,500 and 10,500 were stopped after 7, 15 and 7 s, at p99s of 27, 78 and 29 ms.

Just before, two runs of 55 s at 12,000 and 15,000 fell seconds behind, and made 10,257 and 14,137. The host took 516 and 238 s from them. In the five seconds of the first in which it took least, the backlog shrank by about 0.4 s a second.
