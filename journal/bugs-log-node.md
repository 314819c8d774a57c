# Bugs in the log node's process

**A large transaction cost the lease** (fixed in 25ea5c8). Found by sending the largest transaction, 144 MiB, to five members
with the default lease, while timing `status` calls. The loop thread decoded it once and encoded it four times, and answered
nothing for 108 to 468 ms at a stretch (a badly overloaded machine, which is when it matters). The leader then saw no
majority and resigned; nothing was lost, but the transaction could never commit. A second connection for bulk data keeps
beats from queueing *in the socket*; I had forgotten that they share the *thread*. Messages over 2 MiB are now read, decoded
and encoded on other threads, keeping their place in the stream. Three such transactions then committed in one epoch, on the
same machine under more load, with pauses of at most 55 ms while they did. Tests:
`a_large_message_keeps_its_place_though_other_threads_handle_it` and `the_largest_transaction_gets_through`; neither times the
loop, since tests assert no speed.

**A switchover reported that there was no primary** (fixed in 5c7bf76). The order noticed the new primary in the core, and then
answered with the view that is published to watchers, which is updated one poll later. It failed once in the first run of
`any_member_takes_a_switchover_and_watchers_see_it`. The answer is now read from the core.

**A test's fault: SIGSTOP is not instant.** `three_members_choose_nothing_without_two` saw 17 of 100 batches chosen with both
followers "frozen", in 2 of 96 runs on a busy machine. That reads like a short quorum. But `kill` only marks one thread, and the
others run on until that one gets a core. The tests' `freeze` now waits until every thread has stopped; with the assertions and
the load as before, 480 of 480 runs passed.

## Found while searching 420,000 seeds for a planted bug

| seeds | what happened | state |
|---|---|---|
| 225792, 317772, 404745 | After `force`, and with the epoch table overflowed, a new member filled a hole from a member that had been given up and did not know yet. It took given-up entries for history | Fixed, at the second attempt: see below |
| 33347 | A gap of two epoch records was given up, and every unknown ID of earlier epochs then read `forgotten` | Fixed. The member had also got its vote back before it reported that gap. [Both](outcomes.md#gaps) |
| 243651 | The sole survivor of `force` found a damaged page of outcomes. It lost all later outcomes with it, stayed stuck at the gap while its log was trimmed, and later IDs read `forgotten` | [Fixed](outcomes.md#gaps) |

These seeds ran with `CountInherited` planted, and each failure was then repeated without it.

**The first fix for given-up entries was wrong in three ways,** each shown by a test in `given_up.rs` before 77654b1 mended it. It asked the core's
view of the log whether there had been a recovery, and that view trails a skip by a tenth of a second, so given-up entries could still fill a hole.
It judged a peer by its last *written* entry, which under load is never chosen yet. And it lived in filling alone: a subscriber was safe, but only
because it refused such entries from every peer, for good. Checking once, when a peer is dialled, would cost a round trip and could go stale, since
a connection outlives a skip. So every answer with entries names the peer's last chosen entry, and the connection judges it by the files' own table.

Two siblings were looked at. Outcomes from a given-up peer are refused by their anchor, which now has a test. A checkpoint from one can be installed,
but by our reading its rows serve nothing until they are checked against the log, and are then set aside like any that have diverged. That has no test of its own.

## Found in the next search

| seed | what happened | fix |
|---|---|---|
| 1048164 | After `force`, seven gaps in the outcomes were given up one at a time, and votes waited for the last. Our change for seed 243651 had caused this | [They go together](outcomes.md#gaps) |
| 1145103 | A folder that had lost its state files kept a `.patch` of its old log. After `force` the new log grew over those slots, and the patch's positions hid entries that the member held | Opening a folder removes patches beyond the end of the log |
| 2006586 | `force` counted on a log file whose damage nobody had read yet, and the cluster could never serve | [The command has the files read first](force.md#what-is-left) |
| 6024450 | After `force`, four members stayed away. Waiting for each of them three times over held a vote up for 30 s | [They are waited for once](outcomes.md#gaps) |
| 4016503 | Member 1 came back on an older disk that no peer could tell from a current one. It surveyed, adopted the highest log and voted, and so the simulator let member 3 lose its disk. Then an `Ack` from before the loss arrived, a fifth of a second later. It showed that the disk was old, member 1 gave up its vote, and one voter of three was left | [A finished survey excuses such testimony](old-disks.md#testimony-that-comes-too-late). No answer was wrong, but only `force` got the cluster going again |
| 7058805 | Member 1 lost its disk, and the new one caught up and got the vote. Then member 3 lost its disk. An `Ack` from member 1's *former* disk arrived a second late, and the leader took the vote from the new disk in order to give it to that one | No vote moves for a disk until it has answered a heartbeat as new as any that its member's other disks have. No answer was wrong and nothing was lost, but one voter of three was left, and only `force` would have recovered |
| 7187718 | `force` was refused because the rows could be rebuilt only up to position 152 of 171. By the simulator's account another survivor's log files held what was missing | The best log had forgotten those transactions' epoch. An entry that two logs share now bears out all before it |
