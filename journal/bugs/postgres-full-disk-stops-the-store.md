# A full disk could stop a PostgreSQL store for good

**The problem.** The server failed a write of WAL, and the store exited in place of waiting for room. `postgres::full_disk` failed so in one run of two.

**The cause.** The store can see the tap end before it learns why the server died, and then only restarts it. That start found no room for its files, which a restart took for a failed disk.

**The fix.** A restart now waits for room, as the runtime does after any full disk. The first guess blamed the close, whose failure was already ignored.
