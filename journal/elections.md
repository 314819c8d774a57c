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
| 3/4 | loyalty ends; the heir stands, and the others 1/25 apart |
| the last 1/4 | election, apply backlog, clients |

Nobody waits for a death that can be seen. A closed store connection releases the lease, and a peer that refuses a new
connection ends loyalty to it.

## A wrong first idea

The leader was to resign when nothing had been *chosen* for half a period. On paper that livelocks with slow disks: every
new leader needs the same slow majority, and resigns before its epoch record is in. It now resigns only when entries do
not *arrive* at a majority. Likewise the time a candidate is given doubles with each failed election.
