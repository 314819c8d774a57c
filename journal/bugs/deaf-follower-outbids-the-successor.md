# A follower that could not hear the primary outbid its successor

`sick-primary` [failed in `DeafToOne`](../scenario-runs.md). In both handovers of that run, the member that had not heard the leader stood under 2 ms after the successor, with a higher epoch.
A fault scenario found it.

That member's turn to stand was long past, and only its busy disk held it back while it saved its promise. When the sync ended, the election timer was polled before the promise was sent, which is what
resets that timer. So it sent a probe first. The successor granted it, unless another promise had come already, and was outbid while it saved its own.

A member no longer stands while it owes a promise. The test is `a_member_does_not_stand_between_saving_a_promise_and_sending_it`, among the simulator's scripts. It fails at c933f687 too, so the bug was not new.
On MariaDB at 1,000 payments a second, one run of `sick-primary` then held in its first five cases, and was stopped there. In `DeafToOne` only the successor stood.

**Still open, by reading.** Such a member probes every fiftieth of a period. A probe that reaches the successor after the release, and before it prepares, is granted, and the higher epoch then wins.
Refusing probes there was not tried, since a successor that cannot reach a majority would then hold up the others.

**Cost.** None is known. No message or format has changed.
