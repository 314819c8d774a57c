# Closing MariaDB's known gaps

Timings are from a shared machine, on four cores. Options without a figure were reasoned about and not built.

## A rebuild that never ended

In `shrink`, two newcomers have disks that take 200 ms for an fsync. Each fetched a checkpoint in 4 s, took 33 s to start on it, found the
log trimmed, and fetched another. We had blamed the start's fsyncs, and that was a wrong guess: most are the server's own, which alters its
four wsrep tables at every start, and even a start of no time would not have helped. The workload sends some 25 schema changes a second,
most of them `CREATE TABLE IF NOT EXISTS`, and each costs a replica at least five fsyncs. Such a member applies one a second.

| option | against |
|---|---|
| Start with fewer fsyncs, or keep more log | The member still falls behind for ever |
| Skip a change that did nothing on the primary | About five a second may do something |
| Slow all writes as a rebuilding member nears the log's budget | Payments would wait for a copy that can be made again, and for one that has died |
| **Space schema changes 5 s apart while a member lags** | A long migration crawls during a rebuild |

The first checkpoint now sufficed, and the removal ended after 98 s, where it had timed out after 120. The scenario is helped by its bulk
writes each following a schema change. Rows alone can still outrun a budget that is too small for a rebuild; the guide says how to size it.

A store that restarts on its checkpoint is silent, so the leader's last report of it counts: it needed the log from beyond its own rows.

That first version made every migration crawl during a rebuild, and for ever after a member had died in one. But only a stream without end keeps a
member from catching up. So the gap now applies once a token bucket of 250 is empty, and a silent member counts for two minutes. The bucket is drawn on even
while nobody lags: otherwise each rebuild would start with 250 changes to work off, at one a second. In one run of `shrink` with that, on four cores, the removal took 106 s.

## One power cut, every copy

[Waiting for a replica](mariadb-faults.md#one-blow-during-a-migration) was turned down once, because schema changes would stop while replicas
are down. It now applies only between two statements that a crash can split, and only while a replica runs. Running such a statement again
after a crash lost: its error then differs from the other members', which is how they detect a divergence. Two faults in a row can still cost
every copy.

## `CREATE OR REPLACE ... SELECT` that no request shows

| hook before the drop | result |
|---|---|
| The implicit commit | Built. The server skips it in autocommit mode |
| Turn streaming on around each stored `EXECUTE`, under which the server refuses the statement | It refuses temporary tables too, and `SET STATEMENT` undoes it |
| **The lock on a table that the `SELECT` reads** | An error there stops the statement |
| **The deletion of the old table's statistics** | No error or `KILL` is looked at after it, so the process restarts |

So the forms that happen by accident are refused. A `SELECT` of constants costs a failover, where it cost a rebuild too.

## Damage without a checksum

A page of zeros is suspect if the allocation map has it in use. It may only be unwritten, or have been freed before it was ever written, so it
must stay so across three forced checkpoints. `innodb_log_checkpoint_now` goes on until nobody writes, so it runs under a time limit. With
a scrub every 2 s beside payments and a table that grew and was emptied, 25 s gave no false alarm, and a zeroed page was then found in 8 s.

A `.frm` file has no checksum. Writing a list of them with each schema change would add fsyncs, and every change that the server makes by
itself would be a false alarm. But each version holds a new UUID, so the list is by name and UUID, is only a cache, and needs no fsync.

## The loan's fallback

The stand-in for other processors was chosen at compile time, so nobody ever ran it. Now a session simply makes no loan, and the commit order
wakes it at its turn. The probe's test denies `arch_prctl` with a real filter. We have no machine with shadow stacks, nor one of another
architecture, so those two branches have never run.
