# The rules for strong reads had gaps, and refused too much

**Found by** an independent test of [the rule that confirms each request](read-committed-misses-a-payment.md), and of its neighbours.

| Test | Problem and cause | Fix |
|---|---|---|
| `deposed-primary-acknowledges-a-drop.py` | Statements about triggers and views can end before they reach the log, so a drop got OK and did nothing | The primary confirms them first |
| `locking-read-goes-by-an-old-definition.py` | Any query beside a snapshot was excused before its names were looked up | A locking read, or one that may call a routine, has no excuse |
| `dump-dies-once-its-replica-lags.py` | A dump waited for a majority between its tables | After `WITH CONSISTENT SNAPSHOT`, definitions need only be as new as the snapshot |
| `change-of-user-is-closed-for-anothers-grant.py` | A statement about any account failed a change of user | A plain `GRANT` or `... USER` that does not name the user no longer counts |
| `use-closes-an-operators-session.py` | An unconfirmed change of database always closed its session | It does only if the database is another |
| `preparation-loses-its-connection.py` | A failed wait was repeated | The request remembers it, so it takes 5 s and not 10. That a query in a transaction then loses its connection is still open |
| `postgres-two-phase-commit-gives-a-position-two-states.py` | `COMMIT PREPARED` was noted beyond its record | It is noted at `XactLastCommitEnd` |
| `postgres-wrapped-wait-leaves-a-stale-read.py` | Only the innermost snapshot was checked after `synod_wait` | Each later snapshot of the transaction is |

**Cost.** The text does not tell a stored function from a built-in one, so a snapshot's query with a less common function takes a round. Any `REVOKE`, `SET PASSWORD` or `DROP ROLE` can still fail a change of user that meets it.
On PostgreSQL, each query after a wait in the same transaction asks for its position. No rate was measured.
