# MariaDB behind the log

An unpatched server has one place at which a library can veto a commit: the wsrep provider, Galera's slot. A prototype showed
that semi-sync fails open, and that a provider does not. This is what building the real one decided. Unless a figure is given,
the options that lost were reasoned about and not built.

## The whole tip, when InnoDB stores a position

The runtime checks that rows came from this log by their `Tip`: position, ID, time and running checksum.

| option | against |
|---|---|
| A file beside the rows, written at each flush, and the rest worked out from the log | It proves nothing about the rows after that flush, needs the log before the engine can open, and must travel with each backup |
| A row in a table of ours, in each transaction | One hot row under every commit |
| **The 16 bytes of UUID that InnoDB stores with the position** | Only two of the four fields fit |

Nothing in the server needs that UUID to stay the same, so each transaction's holds its epoch and checksum. It is atomic with the
rows, free, and in every backup. The checksum covers the ID's number and the time, so the runtime now compares tips without them,
and hands the log's own tip to `promote`. The UUID in the *view* is fixed, because a change there erases the stored position.

## Schema changes run on the primary first

A schema change and its position are not atomic, so a member that crashes inside one was always rebuilt
([most no longer are](mariadb-faults.md#one-blow-during-a-migration)). The first plan ran it on all
members at once, which is quickest. But a power cut would then cost every copy, and the log may be trimmed. So replicas wait until
the primary has logged its result, by which time its own copy is durable again. They stop waiting if the primary's epoch ends. The
price is a lag as long as the statement. Two faults can still do the damage: the primary's crash, and then a power cut while the
replicas run the statement. The rows are then set aside, not deleted.

InnoDB would take up to a second to flush the position, and a `kill -9` in that second would have cost a rebuild. So the flush is
forced, before the marker is closed.

Knowing the result first had a use that was not planned. An `ALTER TABLE` that `max_statement_time` ended on the primary succeeded
on both replicas, which compared results and threw their rows away. Any user could have done that. A failed `ALTER TABLE`, or a
statement that was denied, changes nothing, so its result is logged as void and replicas skip it. Other failures are replayed,
because `DROP TABLE a, missing` fails and drops `a`.

`CREATE OR REPLACE TABLE ... SELECT` was worse. The server offers it as rows, after dropping the old table, so refusing its commit
left the primary without a table that the replicas had, and nothing noticed. No hook comes early enough but the text of the request.
That is scanned, and a drop that gets past the scan counts as a divergence.

## Errors that tell the truth

A provider can only return a status, which the server turns into 1213 or 1180, and it knows nothing of sessions or requests. So the
library is an audit plugin too. It hears of each error just before it is stored, and the first error of a statement wins, so it can
put 1290 in place of 1213, or 1180 in place of any "no" after a commit. Replacing the server's `error_handler_hook` would have done
the same, but ahead of the server's own handlers, which catch some errors in order to retry. The server keeps a request's start time
across its statements, but stored programs may reset it, so the ends of requests come from the audit events as well.

A text `EXECUTE` that fails is not reported as its request's end, so the start of the next request stands in for that.

## A chosen transaction that fails

When a transaction fails after it is ordered, the server rolls it back and then stores its position anyway, which is right for Galera.
Here a crash a moment later would hide the gap for ever. So a thread that reaches the commit order without being about to commit never
gets in. An applier's failure is a divergence; a session's restarts the process, which applies the transaction from the log.

## The commit path

A commit takes the commit lock once, for the conflict table, a copy and a checksum, and its thread is woken once. Strong reads are woken
once too, and share their rounds. At first each session committed for itself, and was woken three commits ahead of its turn.
[That lost](mariadb-speed.md) as soon as it was measured on a quiet machine.

## Wrong guesses

- That closing the engine meant a shutdown. It also comes before a rebuild, where the first applier then ended the process.
- That the runtime's memory of a divergence would last. A rebuild restarts the process, so that is now a file.
- That 1047 comes only before a server is ready. It also comes once it is told to stop; payers met it in most runs.
- That an `init_file` may grant a role. It runs as nobody, so configured accounts are marked by an attribute instead.
