# The bad seconds of a long run

## The problem

Probes of 2 s held a p99 of 10 ms at 12,100 payments a second on MariaDB and 9,970 on PostgreSQL. Runs of 60 s failed after 15 to 28 s, at far lower rates too.
There are several causes. **Three were mended and the client was changed, but the worst seconds remain.** No search has been run since.

`bench/stalls`, in the commit "bench: trace what happens in a run's worst seconds", lists each second's slow system calls, disk traffic and busy threads.
The figures are from 32 virtual cores of an AMD EPYC of family 25, where three members share one disk. The host took at most 1.6 s in any run. An earlier sitting lost 24 to 1,196 s a run, and only showed where to look.

## What was changed

| Cause | What we saw | Remedy | Afterwards |
|---|---|---|---|
| PostgreSQL fills each new WAL segment with zeros, on all members at once | About every 2 s, the log's sync took 12 to 17 ms | `wal_init_zero` is off by default. No commit waits for the syncs that it quickens | No traced second had such a sync |
| The census synced tables that had just grown | It wrote 100 MB at once, and the log's sync took 49 ms | It first writes them back 256 KiB at a time | 10 ms, in the same second of the run |
| The log's scrub read in large pieces | Its requests averaged 848 KiB, and it copied 2.2 times the sealed files | Reads of 64 KiB, without read-ahead | 57 KiB. **No gain in latency was shown** |

A segment is never short: the server writes its last byte and syncs it before it gives it its name. Holes read as zeros, so recovery, copies and backups see what they saw before.
A sparse segment has a cost: a full disk can fail any write of WAL, and not only the making of a segment. The tests of full disks pass. We did not measure it on a file system with a journal.

These are runs of 37 s on PostgreSQL at 8,600 a second, in ms. The first two rows alternated, and their first pair was traced. The three remedies were not timed apart.

| | p50 | the run's p99 | the median second's p99 | seconds over 10 ms |
|---|---|---|---|---|
| Before | 3.1, 3.0, 3.1 | 17.5, 14.8, 13.8 | 10, 9, 9 | 17, 11, 12 |
| With the three remedies | 3.0, 3.2, 3.2 | 15.7, 107.3, 36.1 | 6, 6, 7 | 4, 7, 11 |
| And with eight threads in the client, once | 2.6 | 7.2 | 5 | 4 |

So ordinary seconds are better, but **the whole run's p99 was worse in two pairs of three.** One or two seconds decide it. We do not know whether that is chance.

## The client's threads

`synod load` had one thread for each 15,000 requests a second, and that thread [waited for a core](postgres-tail.md#the-client-was-waiting-for-a-core). These are alternating runs of 3 s, as p50/p99 in ms:

| | one thread | eight |
|---|---|---|
| Synod on PostgreSQL, 4,500 a second, 1,000 connections | 5.3/13.6, 5.6/14.7, 5.1/11.3 | 2.5/6.1, 2.4/3.9, 2.5/4.2 |
| Stock PostgreSQL, 1,000 a second, 32 connections | 1.5/2.2, 1.4/2.3, 1.5/2.7 | 1.5/2.2, 1.5/2.3, 1.6/2.4 |

It now has one for each 500, up to eight and to half of the cores, for every system alike. **That changes the method, and is no gain of the product's.** All published results predate it, the peers' too.

## Background work on PostgreSQL

**None of this was timed on a quiet machine, so no gain in the main number is claimed.** The figures are from four crowded cores, where only CPU time means anything.
The commit "bench: trace PostgreSQL's commits, with trials behind switches" has `bench/trial`, with a switch for each change.

| Change | What it does by itself | Kept |
|---|---|---|
| The scrub reads the files, in place of a base backup | It forces no checkpoint. That came 10 s after a start and then daily, and had each page logged whole again. On the quiet machine, the seconds around it had had 23 to 53 ms | Yes |
| The census runs `pg_controldata` only if the control file has changed | The store no longer forks each second. Copying its page tables alone took about 0.6 ms each time | Yes |
| The comparison reads a range in 16 statements, each with its own snapshot | Beside it, a payment to one hot account used 598, 581 and 626 µs of CPU, against 621, 635 and 641 in alternating runs | Yes |
| A writer reloads its invalidated tables before it locks a row | During autovacuum's visit a payment used up to 360 µs (usually 260), against 404 (usually 244), in one run each. Its test still counted one lookup under the lock | No. It is the commit "postgres: reload a writer's tables before it locks a row" |
| A standby is fed only every 3 ms | Not measured. Each standby's receiver uses twice the CPU of its replay | No |

**The scrub's own check.** A read can meet half of a write, so a page is damaged only if it fails every look for 5 s. A write that stalls that long inside the very page would cost a needless rebuild.
The base backup avoided that by passing over any page with a recent LSN, and so also over one whose LSN was damaged. The sizes of pages and files come from the control file, since a wrong guess would raise an alarm on all members.

## What remains

- **Autovacuum's first visit,** 20 s after the start, made a p99 of 21 to 128 ms in each of eight runs. One run without autovacuum had no such second. The sessions used up to 4 s more CPU in it,
  probably because all 1,000 reload what they know of each analyzed table while they hold rows. The WAL also more than doubles.
- **The server's own checkpoints** still have each page logged whole once more. A run of 60 s meets none.
- **On MariaDB, the comparison makes the tail worse.** At 14,000 a second, with a pass every 5 s, the p99 was 90, 22 and 55 ms, against 20 in one run without any. Those seconds had no slow disk call.
  We suppose that the scan walks a busy row's old versions while it holds the page. Snapshots of 50 ms in place of 500 gave 78, 25 and 15, which proves nothing, so they were not kept.
  The run without comparisons still had 41 ms at about payment 200,000, which is **still unexplained.**

## Wrong guesses

The kernel's own write-back never ran, since this kernel waits ten minutes. With the usual 30 s it may matter.
`wal_compression = lz4` and slower zeroing of the log's spares, tried together with eight threads, gave a p99 of 10.7 ms against 7.2. Neither was kept.
