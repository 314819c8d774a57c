# Where we depart from PhxSQL

PhxSQL is the published system with this shape: a log node beside each MySQL server, a leased record of the primary,
appends that name their predecessor, and a restarting server that asks what was never agreed. We keep all four. The
departures come from reading its source against our promises; we did not run it.

| PhxSQL | Synod | why |
|---|---|---|
| Fences by server ID | Fences by epoch. A store that wants the lease back needs a new one | A late append from an earlier tenure of the *same* server passes a check by server ID, if the log has not grown |
| Checks an append after it is chosen, on every node | Checks before, on the leader; acceptors check the chain again | A bad append then costs no slot, and everything in the log counts. It works because the leader and the primary share one epoch |
| One proposal in flight | Batches are pipelined | See the speed entries of this journal |
| Knows a resend only if it ends where the log ends | The running checksum ignores batch boundaries, so any overlap is recognised | With several batches in flight, a resend rarely lines up |
| Renews the lease by a Paxos write, behind the data | Renewals are not written, and travel on their own connection | A large batch must not cost the lease |
| 20 s lease on the wall clock, in whole seconds | 1 s on the monotonic clock, and the period includes the handover | A 2 s pause has to lose the lease |
| Checks the lease when a read comes in | A majority confirms the position after the read has come in | A pause between the check and the reply gives a stale read |
| Reuses the IDs of discarded transactions | IDs carry their epoch, and are never reused | Otherwise "did my commit happen?" has no answer |
| Restart commits an empty value as a barrier | Restart waits for a later epoch's record | A barrier orders earlier proposals, but does not stop a straggler that arrives after it |
| A refusal ends the database process | Being *turned away* is told from being *refused*, and neither is fatal | Most refusals say nothing about the transaction |
| A lagging acceptor cannot vote until it has everything | It skips to a base, votes at the tail, and fills in behind | Losing the primary while a third member is far behind would stop writes for minutes |
| A new member votes before it has data; a rebuilt database is a manual step | Members join as learners, and get vote and checkpoint by themselves | At 200 clusters, this is everyday work |
