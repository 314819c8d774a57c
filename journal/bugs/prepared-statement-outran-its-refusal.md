# A prepared statement was answered although its confirmation had failed

**Problem.** On a primary without a majority, `BEGIN` is [answered at once](../late-confirmation.md), and the next read waits in its place. If that read came as a prepared statement of the binary protocol and opened no table, it ran after its wait had failed.
So a deposed primary could give stale answers. `SHOW GRANTS`, `SHOW CREATE DATABASE` and `SHOW WARNINGS` succeeded. `SELECT @v`, `SELECT synod_position()` and a `CALL` sent their rows, and then an error. No release has this.

**How we knew.** A reviewer froze both followers under a long lease, and sent 16 statements after a `BEGIN`, each as text and prepared. All were refused as text.

**Cause.** The refusal was only an interruption, which the server notices as it parses or opens a table. The gate did not ask again, since such a statement has seen no rows.

**Fix.** The request remembers the failure, and the gate lets nothing out but a bare error. If the statement has succeeded, the client gets 1290 or loses its connection, since 1205 would deny a transaction that can still commit.

| Other option, not built | Why not |
|---|---|
| Raise the error at once | That sets how the statement ends, and does not keep it from sending rows first |
| Confirm again at the gate | The client would wait 10 s in place of 5 |

**Test.** In `footprints::a_prepared_statement_tells_nothing_once_its_confirmation_has_failed`, all six statements were answered without the fix.
Its first draft cut the network just after it had prepared a `CALL`, and the next `BEGIN` took 5 s. It seems that the server reports a preparation after answering it, so the session was still waiting for a round.

**Cost.** Each answer reads one more field of its session. That was not measured.
