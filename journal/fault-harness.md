# Checking the promises from outside

**Problem.** A checker written by somebody who knows the code checks what the code does. This one was written from the
documents, before the system first ran, and drives only the binary. The options not taken were reasoned about, not built.

## Replay the log; do not search for an order

A general linearizability checker searches for some order that explains the history, which is exponential in the
number of unanswered requests, and fault runs make hundreds. Synod publishes its order, so the checker replays
`synod tail` and compares, in O(n log n). Every transaction writes its own mark into each row, so a wrong read names
the transaction it came from. The price is that the whole log is needed, though runs trim it within seconds. So each
member's log is followed live, and a position that no member showed fails the run instead of being skipped.

## Spoil links without knowing the configuration

Rewriting each peer's address to a proxy covers only the links that the file lists, and misses members added later. A
preloaded library on `connect` covers every link: it binds a source address that names the caller, and either sends the
connection to one relay or leaves it to nftables. Both are kept because they fail differently. The relay can delay
(this kernel has no netem), can cut one direction of a live connection, and delivers stale bytes on healing; but it
turns "connection refused" into "accepted, then closed" and hides TCP's back-off. The timing scenarios use real packets.

The same library slows and fails fsync, which needs no privileges, unlike cgroup limits. It also kills a process at its
n-th disk operation. That is how "killed again while discarding" is made certain without a hook: try n = 1, 2, 3, ...

## Cut power on one machine

SIGKILL leaves the page cache, so it says nothing about fsync. With `--privileged` each member gets an ext4 image, and a
power cut is `EXT4_IOC_SHUTDOWN` without a log flush, then a remount. That drops unsynced data and unsynced renames. It
does not tear sectors or reorder writes in a drive's cache.

## 60,000 transactions in flight

MySQL sessions wait for each answer, so 60,000 in flight would take 60,000 connections; the limit on open files here
is 20,000. Instead 1,000 sessions pipeline 60 each into the frozen primary's sockets, at 30,000 a second. The client
library cannot pipeline, so it logs in and hands over its socket.

## Never more harm than is promised for

Disks are only destroyed when `synod status` shows every member well. A flipped bit may go unnoticed for the rest of a
run, so that member counts as hurt until it is wiped, and later victims are swapped for it if need be.

## Can it fail?

Two controls on real processes, beside the checker's own tests. With every fsync made a no-op (`--lying-disks`, cd3c042),
3 of the first 10 short seeds broke. I expected lost commits. Instead the nodes noticed the damage and gave up their
votes, so the verdict that broke was `Recovers`. To see a real loss, I erased two disks of three behind a lagging third
and ran `synod member force` under `record` (f29b1ba, which [cannot build the harness](measurements.md#commits-that-cannot-build-the-harness)):
4,270 `Durable` checks failed, and six other promises with them.

## One way to start and harm a cluster

**Problem.** There were six ways: this harness, the cluster tests' support, their `Home`, the runbook's `Site`, a Python
program for the stories, and the benchmarks. The first two each had a port allocator, process spawning, output files, file
damage and a way to forget a receipt. The tests laid clusters out by calling the library behind `synod up`, so an option that
the command gains, such as another engine, would have had to be taught to each. No CI step ran the stories.

**Choice.** `synod-cluster` has one of each, and lays every cluster out with `synod up --no-start`. It is this harness's code
at bottom, because of the harness's rule that it links none of the system; the layers test now enforces that rule. Building on
the tests' support instead would have broken it. There are two levels. `Processes` starts and signals, and what dies stays
dead, which is what a test and a story want. `Cluster` adds a supervisor and the shim, which a long run wants. The tests keep a
thin layer with their own method names, Synod's types and waits that do not block, so no test's body changed.

**What stays double, and why.**

- *The tests' proxy, beside the relay.* Both hold bytes back and deliver them on healing, but they cut different things. A
  rule covers all that one process sends another, whoever dialled. A proxy covers the connections that one member dials to one
  port, and one membership test cuts those of one member while the other's stay open. A proxy's reset closes the connections
  that exist, where the rule breaks every one for as long as it lasts. Moving the tests to rules would have changed what they mean.
- *The tests' way to run a program.* It is ten lines over `tokio::process`, and lets their other tasks run meanwhile.
- *`bench/cluster.py`.* A benchmark should start Synod as a user does.

**I guessed that about 450 lines of Rust would go. 306 came.** The tests' support fell from 1,091 lines to 751, but it and the
shared code together rose from 2,343 to 2,649: the two copies overlapped less than their lists of features did, and public
items need documenting. The stories went from 669 lines of Python to 1,161 of Rust. The gain is one place to mend, not less code.

**The stories** make the same 36 claims, compared by their text. They use no supervisor, because `synod up` is itself under test
in them. Their control used to exit with an error if anything at all failed. Now each claim says whether it rests on a fault,
and the control demands that exactly those fail, which is 15 of them. What was lost is PyMySQL as a second client under
faults; the cluster tests of lost answers still use it.

## What it found

No lost commit and no wrong row. Five lesser things; the results in docs/guarantees.md name the fixes.

- A node with a damaged file answered `forgotten` for ever, having "asked all peers" before any was connected.
- A store that stopped on a full disk aborted on its way out.
- A failed disk read gave error 1030, of which no document said whether it means "not committed".
- A store killed between cutting its binlog and logging the count never told how many transactions it had discarded.
- A primary that could send but not hear cost up to 1.29 s. Only real packets show this: without acknowledgements TCP
  never delivers the release of the lease, whereas the relay would have.

## Where the harness was wrong

- It demanded freshness of a snapshot's second read, and of plain reads on replicas. The interface promises neither.
  The first is now dated from the snapshot, and the second asks for `latest` (e8a6b57).
- The timing scenarios copy no logs, and the checker took that for an empty log and called every commit lost. They are now
  judged by the stores' final rows (424c37e). The first 20-minute run's saved history was judged again, and passed.
  Neither that commit nor the run's, f29b1ba, can build the harness.
- The first `stale-primary` "passed" at 2,600 payments a second on a busy machine, after its load had ended. Scenarios now
  fail unless the log first grows at the full rate. 256 connections could not reach it on eight cores; 1,000 can.
- In the first `returning-primary` the lagging member had caught up before the old primary returned. Its store now
  starts at that same moment.
- Five seeds failed through my own handling: one got SIGHUP from a closing shell, and I deleted the folders of four while
  they ran. They were rerun, and are not counted as findings.
