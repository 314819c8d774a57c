# Why a member is two processes

This was written after the fact, from the code and its history. The log node (f62ba1f) and the store (04d2cd0) were
apart from the start. A single process was never built, so what it would gain has not been measured.

**The problem.** Synod was to be a log service *beside* a database, as in [PhxSQL](phxsql.md). That still leaves a choice:
link the log node into the database server, or run it alone and link only a client. It runs alone, and one binary
plays either part (6039a53).

**What that gives.**

- **The vote outlives the database.** A store that crashes, runs out of memory or is being rebuilt takes no vote and no
  copy of the log with it. Databases do crash on a bad query: ours did, until c02cc91. And InnoDB aborts when an fsync fails.
- **The log is the judge of its own primary.** A frozen or stuck store [stops renewing](keeping-the-lease.md), while its log
  node goes on and can hand over.
- **Another engine fits.** The stand-in had to use the same client library as a stranger would. When [MariaDB](mariadb.md)
  came, the store's process became `mariadbd`, and Paxos stayed outside it.
- **Tests can kill, freeze or cut off either half** with no hook in the code.

**What it costs.**

- **Two more hops for each commit.** In [one trace](log-node.md#one-client-the-target-is-missed) of a commit of about half a
  millisecond, the way from the session to the log node took 30 µs, and the way back to the client 110 µs. Those include
  hops between threads and the answer itself, so they are more than one process could save.
- **More states.** A store can be cut off from its own log node, or be ahead of it after that lost its disk. An append can
  be lost between the two, so [the client library](client-library.md) must say what became of it.
- **More to run:** two units, folders and sets of metrics for each member. Idle, at 52137a2, the two took
  [0.5% of a core](../docs/reference/benchmarks.md) together.
