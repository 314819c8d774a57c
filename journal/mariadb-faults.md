# The fault harness on MariaDB

The harness was written for the stand-in, which tells each read its exact position. This is how it came to judge MariaDB, and what
it found. All of it ran on a shared 32-core machine at a load average of 60 to 100, so there are counts here and hardly any timings.

## Placing a read that does not know its position

| option | against |
|---|---|
| `synod_position()` in the same statement, as on the stand-in | It is evaluated after the snapshot is taken, so it is no bound at all |
| A position before and after, in the same request | The first statement waits for the majority, and so hides a read of rows that would not have |
| **A position before the client's pause, and the rows placed by what they show** | The checker has more to do |

Every row names its writer, so the rows of a read give the first and the last position at which they were true. Freshness, a minimum
and "never backward" are held against the last, and the first raises the bar for later reads.

## One blow during a migration

Replicas run a schema change only after the primary, so that a power cut cannot catch all members inside it. That holds for one
statement. In a migration the primary is in the second while the replicas are in the first. A crash there cost a member its rows, so
one power cut could cost all of them, with the log trimmed. We found this by reading; eleven seeds had not drawn it.

| option | against |
|---|---|
| The primary waits until a replica has flushed the last change | Schema changes stop while replicas are down. A crash of the primary and then of the rest still loses everything |
| Run the statement again, and ignore its errors | A `RENAME` that swaps two tables succeeds twice |
| **Sum the tables' definitions before it, and again after recovery** | Only for statements that the server makes atomic |

If the sum is the same, the statement is run again. If not, it is whole, and the rows start at its position. Only definitions that the
statement names are summed, because the harness damages a file of a member that it has just killed, and that must not pass for a
finished change. The marker now takes the statement's errors before the position is flushed, and no longer after.

What is left: accounts, routines, triggers, views, databases, partitions and a `DROP` of several tables still cost a rebuild. We guessed
that a crash between the position and the marker of a statement without effect would be rare. The server writes the position out at once,
and `returning-primary` found that gap. The library now holds the position back until the marker is durable.

## Snapshots that never were

With a thousand transactions open, 13 of 33,064 reads showed a commit and lacked an earlier one. The commit order was the first suspect,
and was innocent. InnoDB lists the open transactions one by one while they commit, so it can list the first and miss the second.

A stock 10.11.19 server, with no provider, shows it too. Eight sessions moved money between 24 rows for 20 s, beside 1,000 idle
transactions that had each inserted a row, and two more added the balances up:

| the reader began with | sums | wrong |
|---|--:|--:|
| `START TRANSACTION`, or the same `WITH CONSISTENT SNAPSHOT` | 114,854 | 1,598 |

No hook of an unpatched server closely surrounds the snapshot of an ordinary `SELECT`, so at first we narrowed the promise and relaxed the
checker. That was wrong: the library can [make such a hook](mariadb-snapshots.md), and the checker is strict again.

## Damage that passes recovery and stops the start

Seeds 343 and 346 damaged a `mysql/wsrep_*.ibd`. InnoDB's recovery does not open a table that has no redo, so it passed. The real start
alters those four tables and aborts if it cannot, before any scrub runs. So the member failed in the same way at every start.

| option | against |
|---|---|
| Rebuild after some failed starts | A taken port or a wrong setting fails a start too, and on all members at once |
| Check those files' pages ourselves | It misses a definition that is garbled or gone |
| **Have the server read them, in the run that reads the system tables** | That run now starts InnoDB, at every start of a store |

That run opens no port, and the rows are blamed only if a new directory passes it with the same settings. It is still a list of tables,
and no rehearsal of the whole start: a definition that is garbled but opens can pass.

## Smaller findings

- A replica's 1290 came from the server's own read-only check, and did not name the primary.
- A full disk gave 1021, which was not counted among the errors that deny a commit. It is now 1040, as on the stand-in.
- When all disks filled at once, both replicas waited for room just short of the log's end, and neither could take over. The
  runtime checked the disk at every MiB, counted from its start, so a short backlog could wait after all. The stand-in shares that code.
- A checkpoint's two hundred small files each waited for two fsyncs in turn. They are now synced side by side.
- Damage to a system table or to a definition went unnoticed, since the scrub reads only InnoDB's pages. Each start now reads the first
  and checks the length of the second. A flipped bit in a definition [is found by other means](mariadb-gaps.md).
- The harness itself followed the links in `store/plugins`, and damaged three of the machine's installed plugins. It now follows no link.
- Five of the first ten privileged seeds failed because InnoDB aborts on a failed write, where Synod's own processes exit with 1.
