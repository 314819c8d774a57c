# Elections and the lease

## The problem

Writes may stop for one lease period in all: noticing, electing, applying the backlog and reconnecting. The new leader
must sit beside a store that is ready, and that need not be where the best log is. The commonest failure shows it: the
primary's store dies, and its log node, which has the best log, lives.

## Who may win

| option | verdict |
|---|---|
| Only a candidate with the best log, as in Raft | Not built. The case above takes two elections: a vacant one to level the logs, then the real one |
| Anyone, with promises that carry the missing entries, as in textbook Multi-Paxos | Not built. Promises are unbounded |
| Anyone, with promises that only *describe* a log; the winner fetches the best one in pieces | **Chosen** |

The candidate counts a majority of the voters *of the best log*, and only then fetches. From there on everything is as if
that log's holder had won, which is also the proof. Fetching before the majority is in looks like a saving, and is not
safe: a log can be higher than ours and still contradict what we know to be chosen.

## Three small decisions

- **A candidate promises its own epoch last.** That puts two fsyncs in a row where they could overlap. In return a failed
  candidate is still free to follow the old leader. Had it promised first, its higher promise would force a new epoch, and
  a new epoch closes every client session.
- **An epoch is promised once, and never again to the same candidate.** A lost promise costs a retry with a higher
  number. In return, an epoch can be won only once, even by a proposer that lost its disk and picks the same number.
- **A leader that meets a higher promise releases the lease**, rather than electing itself again with the same store. The
  store then has one way to stop being primary, not two.

## The lease is not written down

The epoch record says who the primary is. Whether it still is lives only in memory, and only makes voters keep silent.
The network may silence them anyway, so no clock can cause a wrong answer. This is why the model checker can leave time
out altogether.

| share of the period | what happens |
|---|---|
| 1/20 | the store renews, the leader beats |
| 1/2 | a leader with no majority resigns, and says so |
| 13/20 | loyalty ends; the heir stands, and the others 1/25 apart |
| the last 7/20 | election, apply backlog, clients |

Nobody waits for a death that can be seen. A closed store connection releases the lease, and a peer that refuses a new
connection ends loyalty to it.

## What real sockets taught us

Loyalty first lasted 3/4 of the period from each renewal, and the simulator showed every failover inside the period.
At 30,000 commits/s on real processes, two things broke that:

- **A deaf primary cost 1.09 to 1.29 s, in 4 trials of 4.** With its inbound packets dropped, its beats got out for
  another 0.27 s. Then TCP, lacking acknowledgements, stopped sending, so the release at 0.5 s never left. The simulator
  has no such thing as a cut one way that soon becomes a cut both ways. Now a beat offers no loyalty beyond 13/20 of a
  period from when the leader last *heard* a majority, and the release is only a courtesy.
- **2 of 32 other trials took 1.04 and 1.09 s**, though the new primary was in at 0.73 to 0.78 s. The rest was 1,000
  sessions logging in again on a busy machine. So loyalty went down from 15/20 to 13/20. It cannot go much lower: a stall
  of 300 ms, a renewal and a beat that were just due (100 ms) and one TCP retransmission (200 ms) must fit inside it.

A test on two cores then lost a lease to two stalls of 0.3 periods in a row, the store's and then its log node's. The
renewal between them had been waiting for the next beat, so the followers counted one long stall. A late renewal now
sends a beat at once.

## A wrong first idea

The leader was to resign when nothing had been *chosen* for half a period. On paper that livelocks with slow disks: every
new leader needs the same slow majority, and resigns before its epoch record is in. It now resigns only when entries do
not *arrive* at a majority. Likewise the time a candidate is given doubles with each failed election.

## The floor beside a slow follower

With one of three dead, every majority needs the slow member. At 400 ms a sync and a lease of 1 s, the outside check's B14 breaks in every run.
We logged each of that member's syncs through five kills under the check's load, on MariaDB and crowded cores. The clients' gaps were 2.36, 2.52, 2.57, 3.00 and 3.32 s.

| in series | syncs | why |
|---|--:|---|
| the sync that is under way at the kill | 0 to 1 | It cannot be called back. It lasted another 0.03 to 0.26 s |
| the entries that have queued behind it | 1, and 0 in one kill | The saved state names a base, which must lie in the durable log |
| the promise, in `state-a` and then `state-b` | 2 | Either copy alone must hold every promise, and one must be whole at any moment |
| the epoch record | 1 | It closes the earlier epochs |
| the first batch | 1 | |

The lease was granted after 1.3 to 1.9 s, and the first batch was sent 0.03 to 0.33 s later. No new file, skip or second promise was among those syncs.
The rest of each gap was ordinary commits beside that disk: the first batch seldom holds a recording client's, and a commit that follows another's lock, a step of a sequence or a schema change waits for further rounds.

**The floor is three syncs, or 1.2 s, which is above the lease.** Each of these is sent only after the one before it has been answered, and is answered only once it is on the slow disk:

1. The promise. Were the epoch opened on one that is not durable, a crash would free that member to accept more from the old leader, and choose entries that the new epoch's log would then overwrite.
2. The epoch record, which cannot be made until the promise has said where the log ends.
3. The first commit. It builds on the inherited rows, which a store may apply only once they are chosen, and that is when the epoch record is.

So no change to the storage can make B14 hold there. It takes a lease of well over six syncs, and guarantee 19 allows for the syncs. None of these was built:

| option | would save | why not |
|---|--:|---|
| Save the promise ahead of the queued entries | nothing | Their sync then starts as the promise leaves, and the epoch record waits for it |
| Sync the queued entries and `state-a` side by side | 1 sync | A power cut could leave a base beyond the log's end, which costs the vote, or a save without the entries before it, which the core's contract with its disk forbids. It needs a new rule of recovery |
| Send the promise after one copy | 1 sync | Damage to that copy, and a crash, would lose a promise without a trace |
| Promise from memory, and let the epoch record on the voter's disk be its durable promise. The candidate writes its own record only after that | 4 syncs at most, by escaping the first step | It is another phase 1, and the witnesses and the rule that an epoch is promised once rest on the present one. With the sync under way, 0.8 to 1.2 s would remain, and a round more for most clients |
