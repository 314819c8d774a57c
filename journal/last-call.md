# Letting open transactions finish at a switchover

A planned switchover used to finish the commits that were sequenced, and to fail every transaction that was still open. Behind a busy pool that is most of them.

| Option | Verdict |
|---|---|
| The router follows each session's transactions | It cannot: TLS is end to end. Clients that connect straight to a member would gain nothing either |
| The router moves idle sessions to the new primary | It has no passwords, and would have to carry variables, prepared statements and temporary tables |
| **The primary makes a last call** | Chosen. It is one counter and one flag, in [`last_call.rs`](../crates/engines/runtime/src/last_call.rs) |

A session is *at work* from the arrival of a request until it is idle outside a transaction. After the last call no session begins work, and the primary no longer passes for one with a router, which therefore holds new connections.
The term ends once nobody is at work. No promise rests on this: whatever it misses is refused as in a failover.

On MariaDB and the row store, a request that comes too late waits for the end of the term and gets 1290. Refused at once, its client would retry on the same connection for as long as the last call lasts.
On PostgreSQL the refusal also closes the connection, so nothing need wait. Idle connections are not closed early, since a request that crossed the closing would get no answer at all.

## The limit

New transactions wait for the slowest open one, so one forgotten transaction costs every switchover the whole limit. That is a third of a lease period: a planned pause should be shorter than a failover's,
and a log node that asks for a handover ends the lease after 0.65 of a period. A longer wait would need a longer lease.

## What is left

An application still sees one failed `BEGIN` or ping for each pooled connection, which is safe to send again. If that request was a whole payment and met a closed connection, it was not run, but only a lookup can tell its client so.

## A second reading

Without the last call, its test fails on all three engines. We then made eight switchovers on each real engine, under SQLAlchemy with pre-ping, prepared statements with autocommit on and off, and whole payments in one request.
No transaction failed after its first statement, and none that got an error had committed. Pre-ping does not hide all: 7 of about 1,500 checkouts passed the ping, and then lost their first statement.
No idle session held a switchover up, whether after a reset, a change of user, a prepared statement's close, an error or a kill.

**One case was missed.** On PostgreSQL, work began only when bytes arrived. If two transactions arrived together, the first one's answer ended the work, and the switchover cut the second short. The start of a statement now counts too.
Asking the server whether its input buffer is empty would also close the moment between the two, but a full pipeline would then never end its work.
