# Founding a cluster with rows

Adopting a database, and restoring a backup, both start a cluster whose stores hold rows that its log has never seen. If those rows
counted as position 0, an empty store would look up to date: it would replay the log on top of nothing, and serve the result. So
they must have a position, and the log must know that it cannot supply what lies before.

**The obvious way** is a founding base with a tip. But it makes a state that no log could reach, with transactions before its first
slot and in no epoch. The holes in a history are spans of slots, so no hole would describe them. The epoch table, which `force` and
a store's check of its own rows go by, would have no row for them. Each of those needed a special case. It was not built.

**Instead the log is given a past.** `Base::founding_at` returns the base that an ordinary cluster would have after choosing one batch
in an epoch that no member can propose, and trimming it. Every part of the system already copes with that: an empty store is told
"trimmed" and fetches a checkpoint, a new voter waits for a copy, and `force` refuses when no survivor has the rows. The Paxos core
and the runtime did not change at all. The cost is one duty: a majority of the founders' stores must really hold the rows, as they
would for any trimmed entry. So every founder gets a copy, and `synod log --create` refuses one that has none.

**One thing did not cope.** The log nodes saw a hole whose outcomes nobody had, and treated it as they treat a loss. Giving outcomes up
needs an answer from every member, so with one founder down no ID could ever be called aborted. And the fourth simulated seed called
a recent ID forgotten, because that hole had merged with a later one. Now a founder's first outcomes say that the inherited
IDs are forgotten already.

The simulator founds its cluster this way from seed 10^12 on, so that no existing seed changed. Its true log has real entries for the
inherited transactions, so its checks of copies, rebuilds and `force` apply as they are. A thousand such seeds run with the tests;
30,000 passed, with 22,947 rebuilds and 8,562 forced recoveries.
