# With `max_replication_slots = 0`, no member could be rebuilt

**Found by** an independent test of the core.

**How it showed.** The cluster was healthy until a disk was lost. Every donor then failed with `all replication slots are in use`.

**The cause.** A base backup takes a temporary slot and up to two WAL senders, out of what the operator had set for other uses.

**The fix.** The store adds four slots to the configured number, and runs at least four senders. Senders cannot be added in the same way without making every standby restart, since it needs as many as its primary.

**What remains.** The server cannot reserve either, so roles that may replicate can still take them all.

**Test.** The script of this name.
