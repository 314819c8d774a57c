# PostgreSQL as an engine

The engine is unfinished. This entry has the reasons for its design, what went wrong on the way, and [what to do next](#next-steps).
[The manual's page](../docs/using/postgres.md) says what a user gets.

## The problem

Many payments companies run PostgreSQL. Its own synchronous replication shows a client rows that may yet be lost, and the usual failover
tools wait 20 s or more. The MariaDB engine logs rows, and so needs a rule for each kind of SQL that could make members differ. That took
over 30,000 lines. With physical WAL in the log, members are the same by construction, and Synod need not understand any SQL.

The price is that the server writes its changes before they are chosen, and WAL cannot be undone. So the whole design is about two
questions: how to keep unchosen changes off the disk, and how to keep them from clients.

## The design

The store process runs the runtime, and the server is its child. One library inside the server shares some memory with the store.

| Part | What it does | Why so |
|---|---|---|
| Tap | A background worker copies finished WAL from the server's buffers to the store | It takes no lock, so rounds of the log overlap |
| Cutter | Checks each record's checksum, and ends an entry at each commit | A position then stands for at most one transaction |
| Barrier | A `pwrite` from the WAL buffers waits until its records are chosen | The server's write-ahead rule then holds back every other file |
| Gate | Holds a session's messages until what they could reveal is chosen | Every message passes one table of functions, whatever the statement or setting. Commits wait for nothing, so locks go first |
| Sender | Poses as a WAL sender to a stock standby | Replay and promotion are the server's own |

Every start is a standby's, and every stop is a crash. A deposed primary has the disk of a stock server that lost power, with WAL that is a
prefix of the log. It replays that and follows. Nothing is copied, whatever the size of the database.

These invariants hold. Each names the test that fails without it.

- No whole unchosen record is in any `pg_wal` (`without_the_barrier_…`), and no client hears what rests on one (`without_the_gate_…`).
  The exceptions are `BEGIN`, the protocol's acknowledgements, and the tag of a write that changed rows, for which the commit vouches.
- A timeline begins exactly where the log's last whole record ends, and is saved as chosen before the server may use it
  (`a_superuser_can_neither_promote_…`, and the backlog's unit tests).
- A restarted standby admits nobody until it has replayed a confirmed position (`a_restarted_replica_admits_nobody_…`).
- No cancel, signal or timeout ends a wait for the log. If the term ends first, the process exits without a word.

### Rejected

A prototype on 15 to 18 settled the first four. Its findings are repeated here, and were not measured again.

| Option | Why not |
|---|---|
| A synchronous standby | It shows unchosen rows after a cancel, a terminate or a changed setting, and holds locks during the round |
| A WAL proposer inside the server, as Neon has | It needs a patched server |
| No barrier, and `pg_rewind` | That copies every page touched since the last common checkpoint |
| A barrier on `fdatasync` | It allows one round at a time, and WAL has to be cut at each rejoin |
| pgrx | The hooks run in critical sections and need none of it. Plain bindgen builds for all four versions with no conditional code |

The tap's price is one private layout: eight insertion locks, followed by the buffers. Each start checks it.

## Decisions of the engine itself

**IDs are numbers from a counter, not xids.** The prototype named a commit by its xid. But a transaction has no xid until it writes, so a client
could not fetch the ID of its *next* transaction, which the recipe with one round trip needs. The number has to reach the cutter somehow.
A table in shared memory would have to outlive the transaction for an unknown time. So the session writes a no-op WAL record with the number
just before its commit, and only if the client has asked for an ID. The fence is a compare-and-swap on the session's slot, and never waits.

**A record of any size.** A record can be 1 GB, and an entry 144 MB. The store holds a record until it is whole and checked, and then logs it in
parts of 1 MiB. A replica holds the parts back, and drops them if the timeline ends first. Meanwhile the server must write the start of the
record to free its buffers. That is allowed once everything before it is chosen, because an unfinished record has no effect.

**Root.** PostgreSQL refuses to run as root, since its superusers can run programs.

| Option | Verdict |
|---|---|
| A user namespace that maps root to another number | It only hides root from the check: the server would still own root's files |
| Drop the whole store to `postgres` | The member's folder, keys and binary would all have to be reachable by that account, and a superuser could change the log's files |
| Run only the server as `postgres`, and pass it open descriptors | Chosen. It reaches its data, settings and library as `/proc/self/fd/N`, whatever the permissions on the way |

The short paths also avoid two limits: 107 bytes for a socket, and 95 for a worker's library on 15 and 16. The store follows no link inside
the server's folders. The server first got a copy of the member's TLS key, and now has [one of its own](bugs/postgres-sql-reads-the-members-key.md).

**A trial, since a start proves too little.** A standby writes no WAL, so its start cannot show that the server's writes meet the barrier. Finding
out at the first promotion would be too late. So a new pair of server and library first runs on a throwaway database, and the barrier must have
seen its last checkpoint record. Each start then checks the symbols, the layout and the gate, and the tap keeps checking that nothing is flushed
before it is chosen.

**Leftovers.** The server's processes inherit a locked file. The next start waits for that lock, and kills only the server processes that hold
the file. Waiting processes notice a dead store by a pipe: a process ID says nothing across accounts, or of a zombie.

**Users are roles.** The configuration has only MySQL's hash of a password, from which no SCRAM verifier can be made. Roles travel in the WAL anyway.
So the cluster is founded with them, and `[[users]]` is refused, because removing an entry would revoke nothing.

**The router's probe.** The server sends no greeting. Asking the store would have needed its address and a new permission, and would leave a gap between the store's role
and the server's. So the router logs in as a user that the library always turns away, with a code that tells the role. That costs a process for each login.

## What went wrong

- **The prototype let a switch record through unchosen.** It waited for the rest of the segment before it cut that record, and meanwhile counted all that was
  tapped as safe. This was found by reading. The record is now cut at once, and the zeros are left out of the log.
- **A deposed primary with the start of a large record on its disk would never have caught up.** The standby reads that, and asks for the rest at an LSN that the
  next timeline may never reach. Each start now erases the start of an unfinished record. The first test of that passed without it: the standby gets stuck only if its
  WAL ends exactly with a segment. With the test cutting it there, it waited at 0/3000000 for a timeline that had reached 0/1790960.
- **A restarted standby can be ahead of what the store has saved.** After a forced recovery that WAL may be given up, and comparing LSNs alone would have called it
  caught up. It now counts only once the log has reached it, and WAL beyond the end of its timeline is a divergence.
- **A commit can be chosen before it is visible** on the primary. `synod_txn_status()` and `synod_wait()` therefore wait for the commits that are under way.
- **The first system tests all failed:** the founding ran with `initdb`'s 100 connections, and a standby refuses a lower limit than its WAL was written with.
  Since every start is a standby's, such limits can never be lowered. That is a real limit of the design.
- **The gate dropped every message of a WAL sender,** so each rebuild hung. The server's function for sending without blocking calls back into the table that the gate
  has replaced, and the gate took that for a signal handler. The test of a logical slot would have passed in silence, and now checks that chosen rows arrive.
- **With no barrier at all, no cluster lasted a second:** the server reused its buffers before the tap had read them, and the cutter's checks ended the term. The planted bug is therefore a barrier that gives up after a second.
- **An ID read `aborted` for a payment that had committed.** The `ROLLBACK` of a failed block marked the ID as spent, but that block had ended at its error, so no callback cleared
  the mark. The query that fetched the retry's ID then spent it. The fault harness found this in its first run, and the system tests had no failed block.
- **An unused ID read `committed`,** because the session dropped its temporary tables under it as it exited.
- **Any user could stop all writes** with `client_min_messages = debug2`. The server then flushes a message while it holds the lock for writing WAL, and the gate waited there for
  records that needed that lock. The gate now never waits in a critical section. The member looked healthy throughout, and would again after a deadlock of that kind.
- Index builds write pages before their WAL, so the next primary could reuse a relation's number. The prototype found that as a corrupt table. Creating a relation's file now waits for the log.
- `VACUUM` must flush first, or it marks no page as all visible. `DROP TABLESPACE` removes folders before it logs, so tablespaces are refused.

## What was tried by hand

PostgreSQL's own suites ran through the router on three members, with TLS, once each.

| | 15.20 | 18.6 |
|---|--:|--:|
| Regression tests that passed | 219 of 221 | 224 of 231 |
| Isolation tests that passed | 121 of 123 | 121 of 122 |

Of the twelve failures, six need a tablespace. Three expect to run as the first superuser, one expects no `statement_timeout`, and two expect libpq's words for a connection without TLS.
After a switchover, the members' dumps differed only in sequences: the old primary kept their true values, and the others had the values that the WAL logs ahead.
16 and 17 were not built. Pausing all of a primary's server processes, but not its store, stopped writes for 5.7 s in one run.

## Next steps

1. **Faults.** Longer runs of [the fault harness](postgres-faults.md), and its races. A rebuild after a failure in redo and the reload on SIGHUP have no test. Fuzz the cutter.
2. **Speed.** [Its entry](postgres-speed.md) says what is missing.
3. **Smaller things.** A checkpoint before a switchover, to shorten the restart. A TLS key for the server alone. A probe that costs no process. A cancel that passes a full router.
   Noticing a copy of a running member's files.

Backups, the comparison and adoption have [an entry of their own](postgres-operations.md).
