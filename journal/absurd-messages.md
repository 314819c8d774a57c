# No number in a message stops a cluster

**Problem.** One heartbeat with an epoch near 2^64 stopped a cluster for good. The follower promised it, durably, and no
epoch above it was left; restarts and `member force` did not help. Fixed in f8a431f.

## Finding the siblings

Reading every field would miss the next one that is added. So [a test](../crates/sim/tests/scripts/absurd_numbers.rs) plays
a story with all 20 kinds of message, walks each envelope through serde, and inflates one number at a time in a copy of the
cluster. The copy must then commit a payment on every member, and another after a failover. It takes under a second.

Before the fix about forty of those messages did harm. I had expected epochs, and the base's slot. I had not thought of the
promise inside the *sender's own witness*, which rides on every message and sets the next candidate's epoch; nor of
`after_epoch`, which made a follower halt as diverged.

## A limit that moves

| option | what goes wrong |
|---|---|
| a fixed ceiling | A number just below it does the same harm |
| at most so far beyond the node's own | A node that really is further behind never catches up |
| a ceiling that rises with uptime | A restarted node has a lower one than its peers, with the same result |
| **that far beyond its own, and further with each refusal** | Only persistence: 2^24 messages use up the range |

Only the last was built. The stride is 2^40 for every count, so a new member of a cluster that has committed 30,000 a second
for ten years loses eight messages. The core's state changes only when a message is refused, so the model checker sees no new
states. Beside the limit, a base must agree with itself and with the piece it leads, and a membership must have a voter.

Questions, history requests, checkpoint reads and verifications with the largest numbers were already harmless; a cluster
test now sends them. An administrator's order is vetted too: see [revocation](revocation.md).

## What this is not

It is not Byzantine fault tolerance. A present member can still lie *plausibly*. It can forge entries. It can also testify
that other disks have been rolled back, and that has to be believed, because when it is true it is all that saves acknowledged
commits. One accusation costs a vote for a moment. Accusing a majority in one message stops writes until `member force`.
Telling such a lie from the truth needs witnesses signed by the accused, which is not built. The test's first story met
this by accident: one real old disk and one altered nonce made two of three.
