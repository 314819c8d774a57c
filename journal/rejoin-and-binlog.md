# What the binlog is for, and how a store rejoins

**The problem.** A restarting server must delete its unagreed transactions before it does anything else. In
MySQL, those may already be in the database's tables. Ours never are: only chosen transactions reach
the engine. So we had to decide what a local binlog is still for.

**Options** (only the last was built, in 04d2cd0).
- *A redo log*: replay it into the engine after a restart. It would save reading the same bytes from the log node on
  the same machine, and would make a second source of rows, which could disagree with the first after `member force`.
- *A full copy on every member*, as MySQL keeps. That writes every transaction a third time on each replica, for no reader.
- *A record of what this store sequenced*, written only by the primary and never a source of rows. Chosen. It is
  what lets a store say how many transactions it lost, and it exercises the question that a real engine must ask.

**What follows from that.** Its fsync is off the commit path: a thread of its own syncs every 100 ms. "Repairing" a damaged
binlog is starting it afresh, since the log has what was agreed and the rest had to go; the count is lost then, and we say
so. It keeps two files of at most 16 MiB plus whatever is unchosen, so it can be read whole at each rejoin. Only its last
epoch can be unsettled, so rejoining is one question and one atomic cut. A test cuts the power at every step of that, on 20 seeds.

**One path.** A restart, a lost lease, a switchover and a lost log node all end a *round*, and the next starts with the
rejoin. Each round attaches to the log node anew. We first meant to keep the attachment and filter its events by epoch;
dropping it costs two TLS handshakes and removes every stale event at once.

**Whom to ask.** Where an epoch closed is a chosen fact, so a deposed primary asks all log nodes and takes the first
answer. Asking only its own would leave clients waiting five seconds for "unknown" whenever that node is what died.
With the primary's log node killed at 30,000 payments/s, no client heard 1180 in the run that we looked at.

**Positions never go backward** without anything being fsynced for it: a store serves nothing until it has applied a
position that a majority has just confirmed. The price is that a replica restarted without a majority serves no reads.

**A hole that we saw only while writing the test.** Applying checks the chain, but an idle cluster has nothing to apply: a
store holding other rows at the same position would have served them until the next write. So a store also fetches its own
last transaction from the log and compares checksums. Rows that fail this are kept in `diverged-*` and never deleted by
us, because after a forced recovery they may be the only copy of a commit.
