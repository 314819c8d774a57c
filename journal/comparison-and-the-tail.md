# What comparing the members costs MariaDB's p99

**Problem.** With [runners](mariadb-runners.md), 20,000 payments a second had a p99 of 17 ms, and the two worst seconds were the first two of a [comparison](comparing-members.md).

**Decision.** Nothing was changed. Three remedies were tried, and none showed a gain. A running comparison at least doubles the p99 at this rate, and **we did not find why.** [Later work](runners-and-the-scheduler.md) took that up, and kept the wait for the hold.

## What was tried

- **Short snapshots,** of 30 ms in place of 500. We guessed that the scan holds a busy row's page while it walks the row's old versions, and that the purge then comes in a burst.
- **Waiting for the hold.** A snapshot holds the commit order while it begins. The commit that meets this hold waits for a whole round of the log, and all others wait behind it. In the trial it first waits up to 2 ms for the hold to end.
- **The idle class** of the scheduler for the threads that scan. We guessed that they take cores from the runners.

Each figure is one run of 9 s on a new cluster, at 20,000 double-entry Zipf payments a second over 1,000 connections, with every payment checked. Three members and the client shared 32 virtual cores.
`store.compare_interval` was 1 s, so the members compared in every second, 212 to 268 MB in a run. The columns are p50 and p99 in ms, and the seconds that the host took.

| | the main payment | `--inserts-first` |
|---|---|---|
| No comparison | 3.0, 8.0, 0.2 | 2.6, 5.3, 0.1 |
| The comparison as it is | 45.5, 256.6, **7.0** | 3.2, 11.6, 0.3 |
| Short snapshots | 4.8, 98.6, 0.4 | 3.5, 14.5, 0.3 |
| Waiting for the hold | 3.8, 17.8, 0.3 | 3.4, 11.6, 0.3 |
| Both | 7.1, 85.6, 1.1 | 3.9, 13.7, 0.6 |
| The idle class | 3.6, 15.1, 0.5 | 3.1, 13.2, 0.1 |

The host disturbed the main payment's run without a remedy, so that column shows no gain over it. No remedy reached 10 ms, and short snapshots were the worst of them in both columns.

The hold's cost is real. On four overloaded cores, 26 of 28 commits that could not go at once then waited for the log, and the median delay was 7.7 ms. With the short wait, 4 of 26 did, and it was 2.1 ms.
But there is only about one hold a second. The profile of a comparing primary, and a scan that reads each row once in place of twice, are still to be tried.
The commits "mariadb: add switches to measure what the comparison costs the tail" and "mariadb: time the commits that meet a hold, for a trial" have the code, on a later base than was measured.

## A whole minute

One run of 60 s held 20,000 a second at a p50 of 3.0 and a p99 of 7.9 ms, while the host took 1.1 s. It had the default settings, and the client's [eight threads](bad-seconds.md#the-clients-threads).
**No comparison fell due in it,** so the first two remedies, which were on, did nothing. A pass rests in proportion to what it has read, so probably the first one had already seen the accounts.
A minute at this rate that includes a pass has not been seen to hold. Seven of the run's seconds had a p99 of 11 to 27 ms, which is unexplained.

**The roofline.** 20,000 is 77% of the 26,000 that 16 runners allow, and 54% of the hottest row's 37,000. A rate of 30,000 with `--inserts-first` was not tried, since its closed loop makes 25,000.
