# Journal

Why Synod is as it is: each file has a problem, the options with their numbers, the choice, and what went wrong.
[The architecture](../docs/internals/architecture.md) says what is where.

## Consensus

- [own-paxos](own-paxos.md): why no existing library is used
- [phxsql](phxsql.md): what we keep of PhxSQL, and where we depart from it
- [two-processes](two-processes.md): why the log node is not inside the database
- [transaction-ids](transaction-ids.md): an ID that is known before the commit, and whose absence can be final
- [core-never-reads](core-never-reads.md): a core without a disk; followers skip ahead and fill in later
- [elections](elections.md): who may win, and how the lease period is spent
- [sick-primaries](sick-primaries.md): replacing a primary that is alive but slow, without becoming twitchy; preferred and barred members
- [lasting-faults](lasting-faults.md): a minority whose faults never end; judging a primary by all its waits, less its own work
- [crowded-cores](crowded-cores.md): keeping the lease among thousands of threads, and handing over only to a free core
- [unreached-primaries](unreached-primaries.md): a primary that is well, and that no client can reach
- [orderly-reboots](orderly-reboots.md): tokens that let a bare majority outlast a planned reboot, and what they cost
- [old-disks](old-disks.md): members that come back with an empty or restored disk, and when a restart must wait
- [rollbacks-across-changes](rollbacks-across-changes.md): four ways in which the survey failed when the voters changed, vouching, and logs that differ
- [copies](copies.md): a vote is not a copy, and what a change of voters waits for
- [log-only-members](log-only-members.md): voters without a store, and what may be trimmed and changed beside them
- [standbys](standbys.md): a copy in another region, promoting it, and listing what was stranded
- [force](force.md): going on without a majority, and generations that never talk
- [strong-reads](strong-reads.md): confirmed by a majority, not trusted to the lease
- [reader-port](reader-port.md): spreading strong reads over replicas, through a router that reads nothing
- [rounds](rounds.md): a round for each transaction, batches, or pipelined batches
- [main-number](main-number.md): the main number, and the bottleneck as it moved
- [before-early-commit](before-early-commit.md): MariaDB beside its peers for a full minute, and how much the host decides
- [busy-polling](busy-polling.md): one round of the log, against its floor

## The log node

- [log-node](log-node.md): one loop, one disk thread, and where the time goes
- [tail-writes](tail-writes.md): growing, preallocated or direct writes
- [log-bandwidth](log-bandwidth.md): a fast log writes no zeros
- [deleting-files](deleting-files.md): discards and flushes that stalled every commit, and reusing segments
- [torn-or-damaged](torn-or-damaged.md): telling an unfinished write from a lost one
- [history](history.md): one policy for trimming, filling and mending
- [outcomes](outcomes.md): expiry without the time of day, and never running ahead of the log
- [filling-disks](filling-disks.md): slowing writes before a disk is full, and what else could grow
- [epoch-table](epoch-table.md): bounding it without ever guessing
- [connections](connections.md): who gets in, and how a dead link is noticed
- [revocation](revocation.md): who gives orders, and how certificates are revoked and rotated
- [crowds](crowds.md): thousands of routers, and floods of handshakes
- [floods](floods.md): making a flood cheap, and bounding guesses at a password
- [absurd-messages](absurd-messages.md): no number in a message stops a cluster
- [client-library](client-library.md): push back, don't resend

## The store

- [rocksdb](rocksdb.md): what the store needs of a storage engine, and what this one has cost
- [store-locks](store-locks.md): locks, unchosen versions and being deposed
- [store-snapshots](store-snapshots.md): layers over a frozen engine
- [commit-clock](commit-clock.md): commit times that one wrong clock cannot hold still
- [change-records](change-records.md): half the bytes, readable from any position without a store; commit times
- [large-transactions](large-transactions.md): sent ahead in parts, so that other commits pass
- [speed-store](speed-store.md): what the store's reads, writes and compactions cost, and what was worth changing
- [rejoin-and-binlog](rejoin-and-binlog.md): what the binlog is for, and how a store rejoins
- [engine-runtime](engine-runtime.md): the line between an engine and what every engine needs
- [postgres](postgres.md): physical WAL in the log, a barrier before the disk and a gate before clients, and what is left to build
- [mariadb](mariadb.md): a wsrep provider: the tip in InnoDB, schema changes, truthful errors, the commit order
- [engine-seams](engine-seams.md): one door for each engine, in the CLI, the router and the tests
- [structure](structure.md): the unsafe crate in folders, with one layer that knows the server's build
- [provider-structure](provider-structure.md): the provider's folders, who gets which state, and what the commit path asserts
- [postgres-operations](postgres-operations.md): comparing members that cannot hold still, exact backups, adoption, and the clients that were tried
- [postgres-speed](postgres-speed.md): turns for writers, a gate that knows which commit a row rests on, and one confirmation for a transaction
- [postgres-page-notes](postgres-page-notes.md): how a member knows that a page is older than it wrote it
- [bad-seconds](bad-seconds.md): what spoils single seconds of a long run, and the client's threads
- [postgres-tail](postgres-tail.md): a payment among 1,000 sessions, huge pages, spinning for locks, and quicker confirmations
- [postgres-wake-ups](postgres-wake-ups.md): waking fewer sessions, why sysbench stays slow, and two wrong guesses about autovacuum
- [postgres-strong-reads](postgres-strong-reads.md): leaving a request in its socket until the replica has caught up, and one byte from the router
- [postgres-faults](postgres-faults.md): checking a log that shows no rows, the first runs, and the bugs that they found
- [The fault harness on MariaDB](mariadb-faults.md): placing a read by its rows, a crash during a migration, and snapshots that never were
- [power-cuts-in-schema-changes](power-cuts-in-schema-changes.md): the server never syncs its folders, so the library does
- [what-a-session-is-told](what-a-session-is-told.md): five wrong answers that came from inferring what the server had done
- [before-images](before-images.md): a replica changes a row only if it has the row that the primary had
- [disputes](disputes.md): who is wrong when a store cannot apply a record, and voiding one
- [mariadb-snapshots](mariadb-snapshots.md): making each of InnoDB's snapshots a prefix of the log, without making readers wait
- [sharing-the-gap](sharing-the-gap.md): many readers take exact snapshots between the same two commits
- [applying-payments](applying-payments.md): a replica's appliers wait for each other only at the rows that they share
- [reading-ahead](reading-ahead.md): a replica fetches cold pages before its appliers need them
- [mariadb-speed](mariadb-speed.md): one thread commits for all sessions, writes skip the read's round, and only 32 run at once
- [mariadb-tail](mariadb-tail.md): five packets, preemption and a second of redo made the tail; hot rows get polled rounds, and keep their locks
- [early-commit](early-commit.md): InnoDB commits before the log has chosen, behind a gate and a fence, and a restart is the undo
- [mariadb-hot-rows](mariadb-hot-rows.md): transactions queue for a row outside InnoDB; what each part gains, and how far the roofline is
- [mariadb-reordering](mariadb-reordering.md): running a request's hottest row last, which was taken out again, and a first trial of runners
- [mariadb-runners](mariadb-runners.md): a few polling threads run the transactions; how none can hold up another, and when they stop
- [The comparison and the tail](comparison-and-the-tail.md): comparing members doubles the p99 near the peak, and three remedies gained nothing.
- [runners-and-the-scheduler](runners-and-the-scheduler.md): runners lost their cores while they held rows; six small changes, and a lower p99 at 20,700 a second
- [gate-by-row](gate-by-row.md): an answer on MariaDB waits only for the writers of what it has read
- [late-confirmation](late-confirmation.md): `BEGIN` does not wait for the majority
- [mariadb-shapes](mariadb-shapes.md): round trips, sysbench and reads beside the peers, and what limits them
- [mariadb-gaps](mariadb-gaps.md): a rebuild that never ended, spacing schema changes, and damage without a checksum
- [mariadb-copies](mariadb-copies.md): checkpoints by `mariadb-backup`, and adopting a database
- [generated-columns](generated-columns.md): who computes a generated column, and under whose settings
- [checking-write-sets](checking-write-sets.md): holding each write set against InnoDB; savepoints and sequences
- [fulltext](fulltext.md): InnoDB's list of a transaction's documents, made anew after a partial rollback
- [fulltext-turns](fulltext-turns.md): one transaction at a time adds `FULLTEXT` documents
- [server-crashes](server-crashes.md): a primary voids the schema change that crashes it
- [taking-over-schema-changes](taking-over-schema-changes.md): the next primary finishes an approved change, so the former one keeps its rows
- [judging-schema-changes](judging-schema-changes.md): the parsed table instead of the statement's words, outcomes by evidence, and a time limit
- [online-schema-changes](online-schema-changes.md): all members build a long `ALTER TABLE` at once, and only its swap is in the log
- [keyless-tables](keyless-tables.md): tables without a primary key, and what they may not do
- [private-state](private-state.md): caches and other state of one server that made a schema change end otherwise there
- [scheduled-events](scheduled-events.md): all members store an event's status, and the primary runs the scheduler
- [attacking-mariadb](attacking-mariadb.md): what an ordinary user could do to make members differ, or stop them
- [text-results](text-results.md): making loadable functions return text
- [mariadb-software](mariadb-software.md): stock software, keyless tables, and the count from MariaDB's Galera suite
- [binlog](binlog.md): from the log or from the members' own binlogs; offsets without files; Debezium
- [binlog-coordinates](binlog-coordinates.md): names and offsets that keep the order that real readers rely on
- [auditing-mariadb](auditing-mariadb.md): comparing rows, definitions and grants; scrubbing InnoDB
- [adopting-a-running-mariadb](adopting-a-running-mariadb.md): following its binlog as a client, and cutting over
- [founding-with-rows](founding-with-rows.md): a log that starts with a past
- [large-checkpoints](large-checkpoints.md): keep-alives that mean progress
- [decoding-write-sets](decoding-write-sets.md): MariaDB's row events as JSON, and what column names cost
- [keeping-the-lease](keeping-the-lease.md): when a store renews, and when it lets go
- [readiness](readiness.md): lag as a time, pacing, and telling when writes are held up
- [checkpoints](checkpoints.md): rebuilding a store, and comparing stores
- [backups](backups.md): how the log waits for an archive, what the archive looks like, and how it is replayed
- [restorable](restorable.md): a verify that restores, a catalog in two files, and a replay that is like a replica

## SQL and clients

- [sql-parser](sql-parser.md): a hand-written parser
- [decimal](decimal.md): MySQL's digits on a 256-bit integer
- [sql-answers](sql-answers.md): when a session may answer, and what an ID names
- [rollback-and-retry](rollback-and-retry.md): what an error does to a transaction, and what it may claim
- [range-writes](range-writes.md): a hole in snapshot isolation, and the test that hid it
- [mysql-server](mysql-server.md): the protocol, and the threads that serve it
- [session-limits](session-limits.md): deadlines, KILL, the budget of memory, panics and users
- [router](router.md): finding the primary, and leaving a former one
- [last-call](last-call.md): letting open transactions finish at a switchover

## Speed and scale

- [baseline](baseline.md): the first version that did the main job, measured
- [final-figures](final-figures.md): the published searches, what the gains cost, and which aims are met
- [cost-of-fixes](cost-of-fixes.md): the rates after the fixes of lost payments, beside those of 97bbc832
- [measurements](measurements.md): every earlier run of the benchmarks and the fault harness
- [benchmark-method](benchmark-method.md): measuring without fooling ourselves
- [sql-cpu](sql-cpu.md): the plan cache, a shorter path for small writes, and the designs for threads that lost
- [hot-rows](hot-rows.md): when locks go, and who runs the transaction
- [sharing-hot-rows](sharing-hot-rows.md): escrow for those who only add, and how long `FOR UPDATE` must hold its lock
- [latency-at-peak](latency-at-peak.md): where the tail at 30,000 payments a second came from
- [beyond-memory](beyond-memory.md): data larger than memory
- [cold-reads](cold-reads.md): reading the row store's cold rows directly and asynchronously
- [fast-rebuilds](fast-rebuilds.md): checking files as they arrive, and a donor without room
- [memory](memory.md): why a MariaDB member grew, and what is left of that
- [separate-machines](separate-machines.md): the tail at 2 ms a hop, why memory drifted, and too many threads for reads
- [comparing-members](comparing-members.md): comparing all rows all the time, and who gives way
- [idle-cost](idle-cost.md): what an idle member costs
- [fleet-across-zones](fleet-across-zones.md): two hundred clusters
- [running-a-cluster](running-a-cluster.md): processes, configuration and telemetry
- [dashboard](dashboard.md): where a failover's cause and gap come from, and what polling costs
- [packaging](packaging.md): the Debian package
- [postcard](postcard.md): the encoding that we began with, and what we overlooked
- [upgrades](upgrades.md): five encodings that can gain fields, format levels, and where a second build comes from
- [no-service-below-level-3](no-service-below-level-3.md): an older cluster raises itself before it serves, so only readers of old formats are left
- [libraries](libraries.md): HTTP, metrics, logs and plots, by hand or not
- [defaults](defaults.md): the switches that are off, where no other entry says why

## Checking

- [checking-the-core](checking-the-core.md): the simulator, the model checker and the planted bugs
- [checking-early-commit](checking-early-commit.md): attempts to get an unchosen commit out of MariaDB, and the two that worked
- [mutants](mutants.md): breaking the code on purpose, and the scripts that came of it
- [fault-harness](fault-harness.md): checking the promises from outside, and one way to start and harm a cluster
- [fault-test-changes](fault-test-changes.md): every change to a fault test, and what its check found
- [known-issues](known-issues.md): which open bugs CI plays, and what counts as a limit instead
- [testing-97bbc832](testing-97bbc832.md): what independent tests found in that release, and what came of each lead
- [testing-the-fixes](testing-the-fixes.md): the attempts to break each kind of fix since then, and the fixes that were undone
- [leads](leads.md): what came of the suspicions that the testers had no time for, and those that are still untried
- [outside-contenders](outside-contenders.md): more kinds of request in the outside check, and what became of its excuses
- [outside-excuses](outside-excuses.md): the excuses by which the outside check can still miss a broken promise
- [promises-at-bc67e875](promises-at-bc67e875.md): a verdict for each promise after the first fixes
- [promises-restored](promises-restored.md): what the manual had stopped promising since 0f3f3aec, and what it promises again
- [scenario-runs](scenario-runs.md): every run of the timed scenarios since da5c29de
- [outside-runs](outside-runs.md): the earlier runs of the outside check, and what broke
- [outside-postgres](outside-postgres.md): one judge for three engines, and that it catches planted bugs
- [sql-against-mariadb](sql-against-mariadb.md): random statements, compared with MariaDB
- [following-the-runbook](following-the-runbook.md): tests that read the document, and what status may promise
- [walk-through](walk-through.md): where a first reader got lost, and what was changed
- [fuzzing](fuzzing.md): four targets, and what they leave out
- [sql-fuzzer](sql-fuzzer.md): random SQL against a whole cluster, and what says that an answer is right

## Bugs, and how each was found

- [bugs/](bugs): a file for each bug that has been fixed or tried since da5c29de, with its test and what the fix cost
- [early-changes](early-changes.md): every change that a user could notice, up to 0f3f3aec
- [bugs-storage](bugs-storage.md): segments, storage and history
- [bugs-log-node](bugs-log-node.md): the log node's process
- [bugs-store](bugs-store.md): the store
- [bugs-replica](bugs-replica.md): the store's life beside the log
- [bugs-sql](bugs-sql.md): the SQL session
