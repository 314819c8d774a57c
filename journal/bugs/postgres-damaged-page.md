# A PostgreSQL member with a damaged page was never repaired

**The problem.** Seed 12 of [the fault harness](../postgres-faults.md) flipped a bit in a catalog's index on one member. That member then answered 614 requests
with XX001, counted as healthy, and could have become the primary.

**The cause.** The library told the store only of errors that bring the server down. A page that fails its checksum in a session is an ordinary error.

**The fix.** The process that meets such a page exits, and the store takes that for damaged files and has the member rebuilt.

Going by the error's code alone was rejected: any user can `RAISE data_corrupted`, and could have retired one member's rows after another. The error must also
come from `bufmgr.c`, which checks each page as it is read. The test, `postgres::damage`, tries both. Without the fix its session got XX001.

**The cost.** One bad page now takes its member out until a peer has sent a copy. If no peer has sound rows, the member stays out, and its rows stay in `retired/`.

Pages that nobody reads, and damage that fails no checksum, have [an entry of their own](postgres-short-file.md).
