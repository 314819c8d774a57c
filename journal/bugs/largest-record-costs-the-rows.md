# One record of just under 1 GiB cost every member its rows

**Found by** an independent test of the life of a PostgreSQL member.

**How it showed.** `pg_logical_emit_message` with 1 GiB less 1 KiB was acknowledged. Each server that replayed it stopped with `invalid memory alloc request size`, and its store gave up the rows.

**The cause.** PostgreSQL 15 can write a record that it cannot read back, and the cutter let it into the log.

**The fix.** The primary's cutter has the limit of later versions, 1020 MiB. The cutter that finds the end of stored WAL keeps the old one, or a start would erase a chosen record.

**What remains.** By then the record is in the server's buffers, so the term ends. On 15, any user can thus force a failover, as a record of over 1 GiB always could. Nothing acknowledged is lost.
The server calls that function through a constant table, which the library cannot replace.

**Tests.** A unit test of the cutter, and the script of this name, which is played on request for its size.
