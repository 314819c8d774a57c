# No number in a message stops a cluster

**Problem.** One heartbeat with an epoch near 2^64 stopped a cluster for good. The follower promised it, durably, and no
epoch above it was left; restarts and `member force` did not help. Fixed in f8a431f.

## Finding the siblings

Reading every field would miss the next one that is added. So [a test](../crates/testing/sim/tests/scripts/absurd_numbers.rs) plays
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
The test's first story met this by accident: one real old disk and one altered nonce made two of three.

We looked for a rule by which one message can condemn only a minority, and built none of these.

| rule | what goes wrong |
|---|---|
| Drop a message that accuses a majority, or more than one disk | It is safe, since any message may be lost. But the recipient cannot count accusations. "B has got further than you knew" is ordinary gossip, and only B can tell that it is more than its disk holds. On real processes one message with two such reports, neither marked as old, took two votes of three |
| Take news of one node from a message, and drop the rest of it | Honest messages bring news of their sender and of others at once, above all in elections, which would then wait for resends |
| Pass on only what was seen at first hand | A member that joined later would not learn of a boot from those who saw it, so old disks would be missed |
| Have each node sign its own accounts | It would work, but an accusation must then carry both accounts that conflict, and every message a signature |

All but the last would also be defeated by a second message. `member force` mends the harm, and loses nothing if every
member answers.

### First-hand knowledge and hearsay

One more rule looked as if it would confine a message's harm to its recipient. A node keeps what it has seen itself apart
from what it was told. It passes on only the first, and hearsay merely stops it from counting that peer. The survey's argument
needs no more, since whoever cancels a forgotten vote has seen the new boot. We tried it as a change of ten lines, in the
scripted simulator, and did not keep it.

| story | as it is | with hearsay kept apart |
|---|---|---|
| Of three, one message misstates the third member | It takes a new identity, and the leader stays | Nobody does. The recipient goes on distrusting it |
| One message misstates its sender and the third member | No leader after 30 lease periods | The same: the sender gives up its vote, and the other two cannot count each other |
| One message misstates its sender and its recipient | No leader | The same. Both accounts are first-hand, so two votes go |
| Of five, B is rolled back, and the leader that saw it further on loses its disk | B takes a new identity and catches up | After 60 lease periods B is still shunned and behind, and nobody has told it |
| The two stories in `scripts/disks.rs` in which only hearsay knows better, and no survey is made | Pass | **An acknowledged commit is lost** |
| One number inflated, in each field of each message | The cluster recovers | One altered nonce in a survey's answer stops it |

So the rule does not keep its promise, and it costs commits. Followers hear little from each other, so what they know of one
another comes mostly through the leader, and the leader's failure is just when it is needed. Distrust also needs an end, and the
only safe one is that the accused takes a new identity. As things are, one wrong field belongs to one account and costs one vote,
which comes back by itself. A majority takes two wrong accounts, and a bug that makes those would make them in the next
message too.

## Epochs that look forced

A forced recovery takes its epoch from the time of day, and must be heard at once. So epochs up to `Epoch::LAST_FROM_CLOCK`
are exempt from the limit, and one message can make the next election look forced. We sent four such epochs, up to just
beyond that bound, to three real members under load. Each cost a failover, and lost no payment. A member with unchosen entries
beyond the new leader's log would take itself for given up, set its log aside and catch up. That is always a minority,
since the leader adopts the highest log of a majority.
