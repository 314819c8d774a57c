# Open: a restore to before a transaction keeps its `setval`

**Found by** an independent test of backups.

**Problem.** On PostgreSQL, a transaction deleted invoices and set their sequence back, while another session committed. `restore --before` gave the invoices back with the sequence still reset, so a number was given twice.

**Cause.** `setval` takes effect at once, and the other commit carried its WAL into the log before the transaction's own.

**Tried, and taken out.** We treated `setval` like `dblink`, as an effect that comes before the commit. The log then marks the transaction's ID first, and `--before` stops there. The script passed.
But the restore also lacked the other session's commit, which came before the mistake's. And the ID of the committed transaction read `unclear`. That trades a repeated number for a missing payment.

Left to try: find the sequences that an unfinished transaction has set back, by reading the replayed WAL, and refuse that point.

**Tests.** The script of this name in `tests/known-bugs`.
