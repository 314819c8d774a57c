# The recipes committed half a payment, or confirmed one that they had not committed

**Found by** an independent test of clients and connectors.

**How it showed.** With HikariCP, a payment failed after its credit, and the next payment committed that credit: the balances added up to 340 of 300.
And if a payment's last statement ended in a `--` comment, `OneRoundTrip` returned an ID for a payment that was nowhere (`recipe-confirms-an-uncommitted-payment`).

**Cause.** Every recipe left the rollback to `close()`, which a pool need not pass on. The comment swallowed the `COMMIT` on its line, and nothing checked that the next ID had come back.

**Fix.** In both languages, every recipe sends `ROLLBACK` after any failure, the program's own included, and hangs up if that fails.
`OneRoundTrip` puts its `COMMIT` on a new line, demands a new ID in the answer, and rolls back what a pool has left open before it takes its first ID.

**Cost.** One round trip after a failure, and one for each connection of `OneRoundTrip`. PyMySQL has no public way to hang up past a pool, so the example calls `_force_close`.

**Tests.** Those two scripts, and `no-recipe-commits-half`, in `tests/fixed-bugs`. The last runs all six recipes in a pool that resets nothing.
