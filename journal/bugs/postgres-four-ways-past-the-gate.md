# Four ways past PostgreSQL's gate

**The problem.** [An answer that rests on one row](../postgres-speed.md) waits only for the commit that wrote it, and a transaction with an xid is confirmed once. Both rules had holes. None was released.

**How it was known.** All four were found by reading. `postgres::gate::no_vacuum_function_or_failed_transaction_opens_the_gate` then got these answers from a primary whose store was frozen:

| What got out | The cause | The fix |
|---|---|---|
| An unchosen balance | A frozen row counted as chosen. But a vacuum freezes any row that all sessions can see. In the test, `VACUUM FREEZE` waits for the writer's lock, and so runs just after its commit | Only the age of the row's xid counts. A frozen row that is not old enough waits for all WAL |
| A count of rows after an unchosen `DELETE` | A vacuum changes `pg_class` in place, so the row keeps its old xid | No read of a catalog is keyed |
| That an unchosen commit had deleted a row | A function's cursor has a portal of its own, and so passed for the client's statement. A miss noted nothing, since a client's miss is held back by its tag | A keyed scan that finds nothing has seen all WAL |
| A plain read that nothing had confirmed, which is stale on a deposed primary | A failed block keeps its xid until `ROLLBACK`. Its second error marked it as confirmed, after the only hook that clears the mark had run. The next transaction inherited it | Only a transaction that is running can be marked |

**Options.** Looking a frozen row's commit up in `pg_xact` was rejected, because that part of the file may be gone. Giving keyed reads up was not needed, since each fix only takes a case out of them.

**What held** in the same test: a view, a TOAST value, an error that depends on an unchosen value, and a notice that quotes one.

**The cost** was not measured. A row that was frozen over two billion transactions ago can look new, and then waits as any other read does.
