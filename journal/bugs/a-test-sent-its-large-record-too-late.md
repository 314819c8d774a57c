# A test sent its large record too late

**Found by** an independent test of the fixes of restarts, which ran `postgres::large_records` on a loaded machine. A primary that was cut off often wrote none of its 40 MB record before its lease ended. The product was not at fault.

**The main cause.** The test spawns its request on its one thread, and then counted every byte of the WAL before it first yielded. Unoptimized and under load, that could outlast the lease.

**A second cause.** The server may write the start of a record only while every whole record before it is chosen. The first comparison now reads the catalogs of all databases soon after a start, which sets hint bits and logs their pages.
`pg_waldump` showed such `FPI_FOR_HINT` records within a second of the large one, and none with `compare_interval = 0s` or on 97bbc832.
We first took this for the whole cause. With only this mended, 4 runs of 4 still failed.

**The fix** is in the test's scene. It samples the segments, and has no comparison. The server can still add a record of running transactions every 15 s, and no setting stops that.
So if a term ends without the three segments, the scene is set again with the next primary. What the test asserts from there on is unchanged, and is played once.
Then 12 runs of 12 passed under load, each at its first attempt. A longer lease was tried, and is not needed.
