# Where a first reader got lost

**The problem.** Whoever wrote the code cannot tell whether it can be read. So an engineer who knew Raft and MySQL, and
had never seen Synod, started from the README at 83ebe66. They followed one commit and one failover, function by
function, and wrote down each stumble.

**What they found.** The tour always led to the right crate, and the Paxos front page was enough for the protocol. They
got lost at the seams, where the next step is not a call but a wake-up, a socket or a poll.

| where | what happened | now |
|---|---|---|
| Session to pipeline | `Transaction::commit` calls nothing that sends | Its page says whom it wakes, and who wakes it |
| Who polls the core? | `node/mod.rs` said that it did. The loop is in `shared.rs` | Both pages say so |
| `Output::Chosen` | `Core::append` said to wait for it, but it feeds only history and a metric. The store is told from `base` | Said at both ends |
| `base` | Glossed as a snapshot's metadata, though it moves with every commit | Also glossed as the commit index |
| `Event::Closed` | It looks like what settles a deposed primary. The runtime drops its position, and [asks every log node](rejoin-and-binlog.md) | Said at both ends |
| A leader without a lease | It goes on leading, and may stand again. Nothing said so | `leader/lease.rs` does |
| The failover | Two paragraphs, without the grant or the router's source of news | Nine steps in [the tour](../docs/internals/architecture.md#a-failover), which now names functions |

**What was false.** The session does not send the OK; it buffers it. A deposed primary's clients do not all get "OK or
1290": some get 1180, and the router hangs up on those of a frozen one. The lease does not decide elections "and nothing
else"; it also stops appends. Two comments left a failover a quarter of the lease period, which had become 35%.

**Names that misled.**

| was | read as | is |
|---|---|---|
| `Transaction::settle` | settling a deposed primary | `wait_for_dependencies` |
| `Session::acknowledge`, `prove` | sending the OK; nothing at all | `wait_chosen`, `confirm_locked_rows` |
| `SequencerGuard::rows`, `conclude` | a getter; tidying up | `sequence_rows`, `unlock_and_conclude` |
| `Replica` | a store that is not the primary | `RowRuntime` |
| `Lease::Promised`, `probe_for_loss`, `Event::Rejoined` | phase 1b; PreVote; a store's rejoining | `Proposed`, `check_for_loss`, `SurveyEnded` |
| `stand_while_near`, `reach` | nothing to do with becoming a replica, or the primary | `catch_up_and_stand`, `apply_up_to_grant` |

**Left with two meanings,** and explained in the [glossary](../docs/reference/glossary.md): *engine* (the database, and RocksDB
inside it), and *standing* (a store's offer, and its log node's candidacy). Each is the field's word for both. The glossary
also gained the words that the walk needed and it lacked, such as tip, grant, attachment and lease period.

One reader is a small sample, and the walk left out membership changes, catching up, and strong reads.
