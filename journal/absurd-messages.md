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

## Numbers that are nearly right

A limit does nothing about a number that is wrong by one. Reading the core suggested two panics of that kind, so
[a second test](../crates/testing/sim/tests/scripts/nearby_numbers.rs) takes the same story, and changes up to three numbers of a
message to zero, to a neighbour or to another of its numbers. It also swaps in the slice or the body of another message. The
altered message arrives before or after the true one. Such a message may break any promise, so the only demand is that no core panics.

| one message | what it did | found by |
|---|---|---|
| A leader contradicts entries that its follower has acknowledged | The follower cut them, and then panicked when it learned that they were chosen | reading, and about one altered message in a thousand |
| A `Fetched` in which the candidate's own epoch has begun | The candidate panicked when it opened that epoch | reading only: some 40,000 altered messages missed it |
| An entry that conflicts with the log, and does not continue it either | The follower cut first and looked afterwards, and so dropped a copy of a commit | reading |
| A base with a later slot and an earlier position | The follower's chosen position went back | reading |
| An `Ack` of a heartbeat that is not yet sent | Later strong reads were confirmed without a majority | reading |
| An `Ack` of entries that the follower lacks | It counts as a vote. The leader also never goes back before it, so the two trade `Accept` and `Reject` without pause until the next election or that follower's restart | the test |

The first five are now refused, and each has a script. After that, 1,800,000 seeds of the test found no panic. The last stays. A false
vote cannot be told from a true one, and the `Reject` that gives it away looks just like an honest one that was overtaken.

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
| Have each node sign its own accounts | It would stop false accusations, but nothing else: see [below](#why-signed-accounts-were-not-built) |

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

### Why signed accounts were not built

We looked for something cheaper than signatures. These were reasoned about, and not tried.

| in place of a signature | what goes wrong |
|---|---|
| A MAC that only the accused can check | It keeps the accused from giving up its vote. But third parties must act on hearsay at once, and cannot check it. Undoing their distrust later means restoring the true account that the false one displaced |
| A hash chain over boots, which anyone can check | It proves that a boot took place, and not how far it got. "The boot before reached more than this one began with" can then be made up about any member that has ever restarted |
| Signing only when an account changes | It changes with every fsync, so that is a signature and a check in each `Ack`. Signing once a heartbeat leaves the newest commits without a witness that can be passed on |

Then we asked whether perfect signatures would be enough, and they would not. In the scripted simulator a follower sent its leader
one `Accept` with no witnesses in it. It held a record for the sender's next epoch, and a membership that revokes every member's
certificate. The leader stepped down and took it, since that is just what a new leader sends. It then had the highest log, the next
election adopted that, and all three members chose the forged membership. Both followers could do so. Sent to the other follower
the same message was overwritten, because the first majority to answer left that one out.

To refuse it, a member would need proof that a majority had promised the epoch, and a true leader could still send the same
membership. So each kind of record would need its author's signature too, and agreeing despite one liar takes four members, not three.
That is another protocol. What holds is narrower, and [promises](../docs/guarantees.md#what-is-assumed) states it.

## Epochs that look forced

A forced recovery takes its epoch from the time of day, and must be heard at once. So epochs up to `Epoch::LAST_FROM_CLOCK`
are exempt from the limit, and one message can make the next election look forced. We sent four such epochs, up to just
beyond that bound, to three real members under load. Each cost a failover, and lost no payment. A member with unchosen entries
beyond the new leader's log would take itself for given up, set its log aside and catch up. That is always a minority,
since the leader adopts the highest log of a majority.
