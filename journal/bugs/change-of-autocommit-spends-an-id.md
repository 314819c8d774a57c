# On the row store, the implicit end of a read spent an ID

**Found by** independent tests of IDs.

**How it showed.** With autocommit off, a client took an ID, read, turned autocommit on and paid. The ID read `aborted`. A second `BEGIN` did the same.

**Cause.** Every end of a transaction spent the ID. But the read may be a declined payment or a step before one, and a unit test demanded the answer that fits only the first.

**Fix.** The row store now has [doubtful IDs](read-spends-an-id.md) too, after the implicit end of a transaction that has tried no write.

**Cost.** A payment declined by a read reads `unclear` if it ends in that way, and its session then commits something else without asking for a new ID.

**Tests.** That script in `tests/fixed-bugs`, and the row store's `session/ids.rs`.
