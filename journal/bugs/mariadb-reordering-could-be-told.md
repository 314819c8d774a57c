# A client could tell that its request was reordered

A second reading of [reordering](../mariadb-reordering.md) found these. No release had them. Each was seen on real processes, and the tests are in `mariadb::session::reordering`, but for the last.

| What happened | How it was found | Cause and fix |
|---|---|---|
| `BEGIN; UPDATE ...; BEGIN; ...; COMMIT` ended the primary's process | Reading | Nothing passed the second `BEGIN`, but it was part of the trial, and it commits. Only an assertion kept that from being committed twice. A plan now ends there |
| `ROW_COUNT()` after the reordered statements gave that of the hot update, and could be stored | The comparison with a stock server | The last statement that is understood now keeps its place, unless a plain `COMMIT` follows it |
| A schema change failed 30 of 8,872 payments with 1317, which no client retries. Without reordering none did | Payments beside `ALTER TABLE` | The server interrupts a victim as it does for `KILL QUERY`, and the second run was failed for that. An aborted transaction no longer counts as killed |
| With `MAX_QUERIES_PER_HOUR`, a request within its limit got 1226, or lost its connection | Reading | Both runs and the `ROLLBACK` were counted. Nothing is reordered once any account has an hourly limit |
| Session tracking lost a `SET TRANSACTION` that named the session's own level | The comparison | Our `ROLLBACK` ended it. A session that tracks its transactions is left alone. All of its trials failed anyway, since its `BEGIN` reports a change |
| 31 updates with Georgian messages lost their connection | Reading | Their OKs outgrew the 4 KiB that are collected. A trial's OKs now always fit |
| While one reordered request waited for a locked table, every `NOWAIT` took 2 s | Reading | The 2 s now count from the start of the pause. Only that arithmetic has a test |

We could have set the session's row count in place of keeping a statement where it is. That needs another place in the server's memory, to speed up requests that hold their hot row for a further statement anyway.
The server's flag for hourly limits is global, so one such account costs all others their gain. The session's own limits would again need such a place.

**A wrong guess.** We expected a trial in `init_connect` to outlive its request, since no answer ends it there. It began, but the login failed with or without it, because writes are refused there. No trial begins there now.
That turned up an older fault: any `init_connect` of several statements was taken for a request that a kill had cut short, and its session was sometimes closed. A request without a client is no longer judged so.
