# A primary that no client can reach

**The problem.** One firewall rule that dropped packets to the primary's SQL port stopped all writes for as long as it stood, and status said healthy.
The store renewed its lease, and had no commit to be slow at.

**Who can tell.** Only the last was built.

| witness | why not |
|---|---|
| The store calls its own port | Loopback passes most firewalls |
| The other members call it | They have no need of that port, so a good firewall blocks them too |
| `synod status` calls it | The same, and it could not move the lease |
| **The routers** | They are where the clients are. Clients without a router stay unheard |

**No call without cause.** Thousands of routers must not call every store all the time. A router looks once a second at whether its clients wait and none is answered.
New clients are judged apart from old sessions, since a firewall may let established connections go on. It then tries a TCP handshake with every member, tells the log
nodes which failed, and keeps trying those. A missing greeting does not count, because overload delays that too, and would follow the lease.

**One router is not believed against commits.** It may be at fault itself. So the leader hands over if most routers complain, or if any does and nothing has been committed for 3 s.
The successor must be a member of which no router complains. That makes a probation needless, and keeps two routers with opposite faults from passing the lease to and fro.

**A complaint must stand for 3 s against a store that is ready.** Otherwise a store that has just restarted would be blamed for the time when it was down.
With up to 2 s to notice and 1 s for the handshake, a handover takes at most about 6 s, whatever the lease.

A log node of the previous release hangs up on a router that says anything, so routers are silent below format level 4.
