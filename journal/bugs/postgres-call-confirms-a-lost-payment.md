# PostgreSQL acknowledged a `CALL` whose payment was lost

**Found by** an independent test of what SQL sessions see. Under faults it lost 8 acknowledged keys in 7,841 calls.

**How it showed.** A procedure noted its attempt, committed, and inserted the payment `ON CONFLICT DO NOTHING`. It met another session's commit of that key, which the log never chose. A cut-off primary answered with success.

**Cause.** The gate let the first tag after a commit leave with that commit. In the extended protocol a `CALL` puts its tag before its last transaction ends, so the procedure's inner `COMMIT` vouched for all that it read afterwards.

**Fix.** This was the fifth hole in the gate's guesses about what a session has seen, so the guesses are gone: the tag after a commit, rows found by a unique key, `RETURNING`, and [a transaction's single confirmation](postgres-deposed-primary-reads-stale-rows.md).
Every message waits for all WAL so far and for a confirmation, apart from the short list in `Debt::after_message`.
The count of an uncommitted write is still on it. The end of that transaction now pays for it, even a `ROLLBACK`.

**Wrong guess.** The plan was to let every `COMMIT` tag go free. But a `COMMIT` runs the query of a cursor `WITH HOLD`, so it waits after `DECLARE`.

**Not chosen.** Ending the excuse only while a transaction is open would have mended this script, and left [the next hole](postgres18-temporal-key-shows-an-unchosen-delete.md).

**Cost.** A transaction of several round trips waits for the log at each read, while it holds its locks. [Keyed reads](../postgres-speed.md) had spared it that.

**Tests.** [The script](../../tests/fixed-bugs/postgres-call-confirms-a-lost-payment.py), and in `postgres::gate`, `a_commit_inside_a_statement_does_not_vouch_for_what_follows_it` and `no_protocol_isolation_level_or_earlier_statement_opens_the_gate`.
