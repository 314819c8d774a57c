# A transaction on MariaDB's primary waits for one confirmation at most

**Problem.** `BEGIN` waited for a round to the majority, even if the transaction only wrote. A `CALL` waited twice: before its procedure was looked up, and at its `START TRANSACTION`.

**Decision.** On the primary, a request that is only `BEGIN` [joins the next round](../crates/engines/mariadb/provider/src/session/confirmation.rs) and is answered at once. Writes and `COMMIT` run without that round, as a one-shot request's do,
and a chosen commit stands in for it. Any other statement first waits for what is left of it, and so does "0 rows" or an error. A `CALL`'s first transaction uses the round of its request.

| Other option | Why not |
|---|---|
| Run reads at once too, and hold their answers | A refusal then comes after the statement has succeeded. It cannot replace a long or compressed answer, so the client would lose its connection |
| Ask for no round until the first read | A transaction that has written first would wait a whole round with its rows locked |
| The same on replicas | A statement that is being prepared is reported only after it has looked for its tables, which a replica may not have yet |

The first draft let `BEGIN`'s round count for the whole request that waited for it. A block could then have begun a second transaction on a round from long before. We found that by reading, and the round now counts only for its own transaction.

**Gain.** With 16 connections on 32 cores, [single runs](mariadb-shapes.md#each-change-by-itself) made 3,922 prepared payments a second against 3,238, and 3,156 with `FOR UPDATE` against 2,934.
These are three alternating pairs with one connection, on four crowded cores:

| | p50 before, ms | after | the primary's CPU before, µs | after |
|---|--:|--:|--:|--:|
| Prepared | 7.1, 3.0, 3.5 | 4.0, 2.5, 2.6 | 2,535, 2,253, 2,116 | 2,295, 2,117, 1,905 |
| One `CALL` | 2.9, 2.0, 2.0 | 2.5, 1.2, 2.1 | 2,600, 1,783, 1,778 | 2,071, 1,563, 1,795 |

**Price.** A deposed primary can say OK to `BEGIN`, and refuse the next statement. If "0 rows" cannot be confirmed for 5 s and the role has not ended, the connection is closed.
