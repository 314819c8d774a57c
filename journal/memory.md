# Why a MariaDB member's memory grew

**Decision (2027-01-05, holds):** the comparison's sessions run on threads that last, and glibc's settings stay as they are.

## The problem

With the keeper's leak mended, members still grew by 2.4 to 3.9 KiB a second. I guessed at the buffer pool, whose pages count only once they are touched.
But with a pool of 32 MiB, full within minutes, `bench/memory` still gave [1.6 to 2.6](measurements.md#an-hour-of-memory). Most of that came in steps of
about 2 MB, on all three members at the same moment.

Walking glibc's arenas through `/proc/PID/mem` showed the rest. A replica had some 90 of them, with 6 MB in use and 57 MB free. Eight held about 2 MB each, nearly all
of it free. Each step of a comparison ran on a new thread, a new thread takes whichever arena is idle, and an arena gives nothing back below a threshold
that the server's large buffers have raised.

| option | against it |
|---|---|
| Fewer arenas, and a low threshold for `mmap` | Together they had made an overloaded cluster slower |
| `malloc_trim` now and then | It leaves the top of every arena but the first, and five sixths of the free memory lay there |
| **Threads that last, for our own sessions** | It does nothing about the server's threads |

## What is left

The common steps are gone: there were five in 70 minutes, and then none in 60. But the servers still gained 2, 4 and 6 MiB in that hour. About half of the replicas' gain
came within 90 s, for a reason that I did not find, and the last quarter of the hour was flat.

The bytes in use show no steady leak. They rose by 0.8 MB in 48 minutes on one replica, and by 0.15 MB on its primary. The largest share that I could name was the server's pool of
metadata locks, which never shrinks. So the rest looks like each arena's high-water mark, which is bounded, but only a run of a day would show where.
