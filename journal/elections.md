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
