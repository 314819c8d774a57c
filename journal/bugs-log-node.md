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
