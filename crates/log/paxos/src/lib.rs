//! Multi-Paxos over a gap-free log, with a leased primary and fenced appends.
//!
//! This page explains the protocol to a reader who knows Raft \[4\]. The two are closer than their
//! reputations suggest \[5\], and most of what follows is about the few places where they part.
//!
//! # The problem
//!
//! Beside each node runs a database, called its *store*. One store, the *primary*, executes
//! transactions and hands them to its node in batches. A transaction is committed once a majority of
//! the nodes has it on disk. Every store applies the committed transactions in the same order.
//!
//! So a leader is of no use unless the store beside it can take writes at once, and that store may be
//! far behind its own node's log. Raft elects a node whose log is up to date. We want to elect a node
//! whose *database* is up to date, whatever its log holds, and Paxos \[1, 2\] allows that.
//!
//! | here | in Raft | |
//! |---|---|---|
//! | epoch | term | Paxos's ballot. Its last digit names the one member that may lead it |
//! | slot | log index | An entry holds a batch of transactions, an epoch record or a membership |
//! | accepted, chosen | persisted, committed | |
//! | [`Probe`](Message::Probe) | PreVote | |
//! | [`Prepare`](Message::Prepare), [`Promise`](Message::Promise) | RequestVote, and a granted vote | Paxos's phase 1 |
//! | [`Accept`], [`Ack`] | AppendEntries, and its reply | Paxos's phase 2 |
//! | [`Heartbeat`] | an empty AppendEntries | It also carries the lease, and names the successor |
//! | epoch record | a new leader's no-op | |
//! | base | the commit index, with a snapshot's metadata as of there | It holds no rows |
//!
//! `docs/reference/glossary.md` has the rest.
//!
//! # Electing a leader
//!
//! 1. **Probe.** When the primary's lease runs out, a node whose store is ready asks the others
//!    whether they would promise. This changes nothing, so a node that is cut off cannot disturb a
//!    healthy leader. Nodes take turns to try, where Raft draws random timeouts, and the last leader
//!    has already said who should go first.
//! 2. **Prepare.** The candidate picks an epoch above all that it has seen. A node that has promised
//!    no higher one saves a promise to accept nothing below it, and answers with a [`LogSummary`] of its
//!    log. Unlike a Raft voter, it does not compare that log with the candidate's. And since no two
//!    members share an epoch, there are no split votes.
//! 3. **Adopt.** Among the logs of a majority, the candidate finds the one with the highest last
//!    epoch, and then the most entries. It fetches what it lacks of that log.
//! 4. **Open the epoch.** It appends an epoch record, which names its store as the primary. When that
//!    record is chosen, the store is granted the lease.
//!
//! After step 3 the candidate has exactly the log that Raft would have elected, so Raft's argument
//! applies from there on. A chosen entry is on a majority, that majority meets the one that promised,
//! and so the adopted log contains it. Textbook Paxos would instead send every unchosen entry with
//! each promise, and propose them all again under the new ballot. Here a promise is small however
//! much is in flight, and an entry keeps the epoch in which it was first written. Neon's safekeepers
//! \[7\] work in the same way.
//!
//! Keeping those epochs brings Raft's best-known trap with it (its Figure 8): an inherited entry that
//! a majority holds can still be overwritten. So inherited entries count as chosen only together with
//! the epoch record that follows them. That moment matters to clients too. It *closes* all earlier
//! epochs: a transaction that is not in the log before the record never will be, so a deposed primary
//! can tell each of its clients for certain whether it committed.
//!
//! # Committing
//!
//! ```text
//!   primary store        leader                 follower
//!        |---- append ---->|                        |
//!        |                 |-------- Accept ------->|     The leader sends while it writes.
//!        |               fsync                    fsync
//!        |                 |<--------- Ack ---------|     A majority has it on disk.
//!        |<---- chosen ----|                        |
//! ```
//!
//! The primary numbers and chains its transactions itself, and does not wait for one batch before it
//! sends the next. The leader [takes a batch](Core::append) only from the primary of its own epoch,
//! and only if it names the very transaction that the log ends with. That check shuts out
//! a primary that was paused or cut off, and it makes a batch that is sent twice harmless.
//!
//! A follower takes entries only if it has the slot before them with the same epoch, and cuts off
//! whatever of its own log disagrees, as in Raft. It acknowledges only what it has fsynced.
//!
//! # The lease
//!
//! The primary's store renews its lease several times in each period, and heartbeats pass that on.
//! While the lease lasts, followers ignore candidates, as with etcd's `CheckQuorum`. Because it is the
//! store that renews, a frozen database loses the lease even though its node is well.
//!
//! The lease decides only *when* elections happen. No answer depends on it, and so none depends on a
//! clock. In particular a strong read is not served on the strength of the lease: the leader first
//! [confirms](Core::confirm) with a majority that it still leads, which Raft calls ReadIndex \[6\].
//!
//! A lease shows that the primary is alive, not that it is well. So members also time their disks, their
//! scheduling and their messages, and a leader that is much slower than a majority would be hands over.
//!
//! # Falling behind
//!
//! The core never reads the disk. It keeps every unchosen entry in memory, and a window of chosen
//! ones. Raft would send a follower that is further behind a snapshot, and wait for it. With
//! terabytes of rows that takes hours, during which one more failure would stop all writes.
//!
//! Here the follower *skips* to the leader's base, and accepts new entries at once. That leaves a hole
//! in its log, which is filled from its peers' files in the background. Those entries are chosen, so
//! filling and trimming need no consensus, and live outside this crate. The price is that a voter may
//! not hold the past. The core therefore says how far the log may be trimmed ([`Retention`]), and lets
//! no change of voters leave too few copies of the data.
//!
//! # Changing members
//!
//! A membership is an entry, and governs as soon as it is in a node's log. Each change gives or takes
//! one vote, and waits until the change before it and the leader's epoch record are chosen. This is
//! Raft's single-server change \[6\], with the correction that was published for it in 2015. A new member
//! starts as a learner, and the leader gives it a vote once it has caught up.
//!
//! # Disks that forget
//!
//! Paxos and Raft both assume that a disk keeps what it has synced. Real disks are replaced, damaged
//! and restored from backups \[3, 8\], and a node that votes with such a disk can undo a commit. So a
//! vote belongs to an *incarnation* of a disk, and a disk that is in doubt becomes a learner under a
//! new one. A disk that was rolled back looks healthy, so there are two more defences. Peers remember
//! how far each disk has got, and pass that on, much like the crash vectors of \[9\]. And after a reboot
//! a node takes over the highest promise and log of a majority, without itself, before it votes.
//! `election::survey` says why that is enough, also when the voters change.
//!
//! # Using the core
//!
//! [`Core`] is one node's share of all this. It has no I/O, clock or threads: messages, time and disk
//! completions come in as arguments, and sends and writes come out as [`Output`] values. The server,
//! the simulator and the model checker all drive this same code.
//!
//! Messages may be lost, duplicated, delayed and reordered, but not forged. The disk must keep the
//! contract of [`synod_types::Write`]. A message that makes no sense is dropped. The core's own
//! invariants are asserted, in release builds too, because a node that stops costs only a failover.
//!
//! | to read about | open |
//! |---|---|
//! | the state, and the calls that drive it | `state`, `local`, `output`, `message` |
//! | elections | `election` |
//! | committing | `leader::append`, `leader::replication`, `follower`, `disk`, `log` |
//! | the lease, and strong reads | `leader::lease`, `leader_lease`, `confirm` |
//! | sick members, and who takes over | `health`, `leader::diagnosis`, `leader::succession` |
//! | who is ready to, and slowing the primary until one is | `timeline`, `leader::readiness` |
//! | members, copies and trimming | `leader::membership`, `leader::copies`, `retention` |
//! | old disks | `witness`, `election::survey`, `tokens` |
//! | going on without a majority, which is outside Paxos | `election::force` |
//!
//! # Sources
//!
//! 1. Lamport, *The Part-Time Parliament*, ACM TOCS 16(2), 1998. Its protocol for a single decree,
//!    the Synod, gives this project its name.
//! 2. Lamport, *Paxos Made Simple*, ACM SIGACT News 32(4), 2001.
//! 3. Chandra, Griesemer and Redstone, *Paxos Made Live*, PODC 2007.
//! 4. Ongaro and Ousterhout, *In Search of an Understandable Consensus Algorithm*, USENIX ATC 2014.
//! 5. Howard and Mortier, *Paxos vs Raft: Have We Reached Consensus on Distributed Consensus?*, PaPoC 2020.
//! 6. Ongaro, *Consensus: Bridging Theory and Practice*, Stanford, 2014: chapter 4, and sections 6.4 and 9.6.
//! 7. Neon, `docs/safekeeper-protocol.md`, in its repository.
//! 8. Alagappan and others, *Protocol-Aware Recovery for Consensus-Based Storage*, FAST 2018.
//! 9. Michael, Ports, Sharma and Szekeres, *Recovering Shared Objects Without Stable Storage*, DISC 2017.

mod config;
mod confirm;
mod disk;
mod election;
mod follower;
mod health;
mod leader;
mod leader_lease;
mod local;
mod log;
mod message;
mod output;
mod plausibility;
mod quorum;
mod retention;
mod state;
mod status;
mod store;
mod timeline;
mod tokens;
mod witness;

pub use config::{Config, Time};
pub use confirm::Ticket;
pub use disk::WriteId;
pub use health::{Delay, Fitness, Vitals};
pub use leader::{Change, ChangeRefused, Complaints};
pub use message::{
    Accept, Ack, Envelope, Fork, Heartbeat, LeaseState, LogSlice, LogSummary, MatchHint, Message,
};
pub use output::{Event, Halt, HandoverCause, Output, Reason};
pub use retention::{Coverage, Retention};
pub use state::Core;
pub use status::{PeerStatus, Role, Status};
pub use store::{StoreProgress, StoreReport};
