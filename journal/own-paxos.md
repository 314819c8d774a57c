# Why the Paxos core is our own

## The problem

We use libraries for everything that is not the product. Is consensus such a thing? Four needs decide it:

1. **Writes that complete later.** At 30,000 commits/s the leader has to send while its disk works, and several batches
   have to be in flight. A core that calls a blocking `append` cannot do that, and a simulator cannot delay its fsync.
2. **Bounded elections and catch-up.** A member may be tens of GB behind. No message may grow with that.
3. **A disk that comes back empty or old must not vote.**
4. **The lease and the previous-ID check belong inside the protocol**: one number should fence a stale leader and a
   stale primary alike.

## The options

None was built or measured. This is from reading.

| option | why not |
|---|---|
| OmniPaxos 0.2.2, the one serious Rust Paxos | Its storage calls block (1). A promise, and the sync that follows it, carry the whole missing suffix in one message (2). Empty storage is a fresh voter (3). No leases or learners (4) |
| OmniPaxos ordering references, with payloads beside it | Solves the message size. We would still write catch-up, flow control, the lease and disk identity, and would have two protocols to reason about together |
| paxos-rs | Calls itself alpha, and has no disk layer |
| raft-rs, openraft | Meet 1 and 2, and are mature. But the requirement says Paxos; 3 and 4 would be ours anyway; and Raft elects the member with the best *log*, where we need the one with a ready *store* ([elections.md](elections.md)) |

## The choice

Our own: about 2,900 lines with comments, and no I/O. What we give up is years of other people's production use. In its
place stand the simulator and the model checker, which drive this very code ([checking-the-core.md](checking-the-core.md)).
