# Data beyond memory

The figures are in [measurements.md](measurements.md), from virtual machines whose traffic runs through tunnels.

## What it changed

The log's byte budget was 64 GiB, chosen so that "tens of GB behind" fits. But a rebuild runs at about 245 MB/s, so 2 TB
takes 2.3 hours, and a cluster at peak writes 106 GB or more in that time. The log would have been trimmed past the checkpoint
before it arrived, and the store would have started again for as long as the peak lasted. The default is now 512 GiB. That
is safe on a small disk too, because the log never takes more than it leaves free.

## What did not help

At 30 times the memory the rate fell and p99 grew. We had two guesses, built each as a change of a few lines, and ran it
alternately with 759244e on the same data. Neither was kept or committed.

| | Zipf, most payments/s | p99 at 10,000/s |
|---|---|---|
| unchanged | 17,900; 17,200 | 32; 119 ms |
| no filters on the engine's last level, since they no longer fit in the cache | 17,500; 14,800 | 77; 94 ms |
| unchanged, ten minutes later | 25,700 | 14 ms |
| the scrubber reads past the page cache, so as not to push rows out of it | 25,700; 23,400 | 24; 9 ms |

The unchanged build varied more than either change moved it.

## The next bottleneck

Under load the primary spent 35 to 50% of its 8 cores in the kernel, against 20 to 30% in its own code, and waited for
the disk less than a tenth of the time. It switched threads 150,000 times a second. So the limit is not the disk but what
each miss costs: a hop to another thread, and reclaiming a page in a small cgroup. We had no profiler on those machines to
tell the two apart. Direct reads into a larger block cache, and issuing a transaction's reads together, are what we would try.
