# The structure of the MariaDB provider

**Problem.** The provider had grown by one file for each bug, to 72 files in one folder. Nothing set the commit path apart from a rule
about `FOR PORTION OF`. Most functions took the whole `Member`, so a signature did not say what a function could touch. Three files had
several jobs: `session.rs` (763 lines), `schema.rs` (725) and `member.rs` (447). Early commit and schema changes that build online
both have to change those files. And only the order in which threads were woken kept InnoDB from committing what was not chosen.

No behaviour was meant to change, and no lock was to be held for longer or taken in another order.

## Folders

There is one for each concern, and `lib.rs` lists them. The system tests have the same folders, and `server/` for starts and copies. These names changed:

| Before | Now |
|---|---|
| `Member`, `Failure`, `Slots`, the accounts' `Loan` | `ProviderState`, `ClientError`, `Permits`, `UserOverlay` |
| `keeper`, `audit` | `maintenance/sql_thread`, `maintenance/inspect` |
| `spacing`, `approach`, `awaited`, `unsettled` | `schema/pacing`, `entry_gate`, `orphaned`, `reply_gate` |
| `overlaps`, `suspects`, `links`, `turns` | `commit/cascade_conflicts`, `cascade_values`, `key_graph`, `fulltext_turns` |
| `documents`, `hearing` | `apply/fulltext`, `session/abort_delivery` |
| `context`, `wording` | `rules/variables`, `rules/statement_text` |

Older entries of this journal use the old names. The names of threads, metrics and messages are the same as before.

## Who gets which state

Three ways were weighed, and only the last was built.

- **A trait for each user of the state.** It would allow mocks, but the commit path calls the server at nearly every step, so a test
  would still need one. Each method would be written twice.
- **Each part owns an `Arc` of those that it needs.** The parts need each other in a circle, as the sequencer and the schema do.
  Several would have to be set late, and the state lives as long as the process in any case.
- **One owner, and small structs of references.** `commit::Parts`, `apply::Parts`, `Turns` and `Catalog` list what their users can reach. A new
  dependency is a new field, which a reviewer sees. They add no lock and no allocation.

Most functions had taken the whole state for one of three small reasons, and each of those became a type. `Process` reports a fault or starts over.
`Standing` knows the role and names the primary. `Catalog` runs a query in a session of its own, and says which schema change was the last.

`schema/`, `session/`, `reads/`, `accounts/`, `maintenance/`, the accounts' part of `legacy/` and the replay of an archive still take the whole state.
A schema change uses about half of its parts, so a list of them would say little. That is why the appliers get a function to call for schema changes.
The modules still import each other in a circle: the sequencer reaches the session through its thread, and a session holds a reservation of the sequencer's.

`rules::check` takes an `Occasion`, and lists the rules that apply to it. A single call for a whole statement is not possible, since the server shows
its text, its parsed table and its new name at different times. The calls that only follow a session's events still go to their modules directly.

The running schema change was a mutex and four atomics, which kept their values after it had ended. It is now one `Option<Running>`.
Reading those four now takes that mutex for a moment, and nothing is called while it is held. The footprint stayed outside, since an applier's change has one too.

## What is asserted

The rule is `committed <= claimed <= chosen <= sequenced`, and the checks are on in release builds. One that fails ends the process.

| Where | What |
|---|---|
| `Order::claim`, `try_claim` | The position is chosen. This comes before InnoDB commits, for sessions, appliers and schema changes alike |
| `Order::advance` | It is the next position, and was claimed |
| `Sequencer::push` | A new position is beyond all that is committed |
| `Sequencer::chosen` | What has just been chosen is not committed yet |
| `Term::chosen` | The log has chosen nothing in this term that the term has not sequenced |

The order keeps the chosen position in an atomic. Putting it under the order's mutex would have meant taking that inside the commit lock.
On a primary it is the last *pending* transaction that the news covers, and not the position in the news. A deposed primary that has given up waiting
has none pending, and its transactions come back through the subscription, which notes them itself.

`settle` does not assert that the epoch closed within what was sequenced. That position may come from other members after a forced recovery, and we have not
shown that the bound holds there. A false assertion would crash a member in the middle of an incident.

Early commit breaks `claimed <= chosen` on purpose, for sessions only. The check in `Order::claim` is then to become one against what is sequenced,
and the chosen position is what its answers and its redo have to wait for.

Three unit tests of the order show that its assertions fire. The cost of the checks, a few atomic loads for each commit, was not measured.

## A second reading

The moves in this crate and in `wsrep` were read again with the lines that only moved left out. No mangled name was lost, no offset changed, and every hook is still installed.
Each assertion was traced through a deposed primary, a term that gives up waiting, a schema change that is called off or void, a sequence's step, a replay and a shutdown. None can fail there. This was reading, and no new test.
