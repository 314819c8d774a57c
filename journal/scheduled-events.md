# Scheduled events follow the primary

## The problem

An applier stored every event as `SLAVESIDE_DISABLED`. So a failover silently ended all scheduled work, and the former primary went on trying it.

## The design

All members store the true status, and the scheduler runs only on the primary. The operator still turns it on, as on a stock server, so an upgrade starts no job that was not running.
The library takes that option away from the server while it loads, and switches the scheduler as the role changes.

| Option | Why not |
|---|---|
| A new primary enables each `SLAVESIDE_DISABLED` event | The server stores that for a disabled event too |
| Read the status from the statement's text, and set it afterwards | It needs a parser for the names, renamings and clauses |
| Turn the applier's `wsrep_on` off for the statement | Tried first, and not enough: the server also marks an applier as a replication thread |

So the applier clears that mark too. Its place in a session differs between releases. Each start finds it by showing the server's own function a blank session with one word set.

## At most once

When an event last ran is not in the log. The server runs an overdue one-time event as soon as its scheduler starts, so a new primary would repeat each that has `ON COMPLETION PRESERVE`.
It cannot tell those from one that was due during the failover, and disables both kinds. A payment that is made twice seemed worse than a job that is missed, with a warning.
It also waits 2 s, so that a quick switchover does not run a recurring event twice in one second. A clock that is further behind the former primary's can still repeat a turn.

A replay stores `SLAVESIDE_DISABLED` as before, so a restored cluster runs nothing unasked. The test is in `mariadb::maintenance::events`.

## A second reading

Someone else ran an event of every second through a rolling upgrade from 0f3f3aec, four switchovers and a crash. It ran on each primary in turn, and never twice in a second.
The member that was still old when the event was made had it disabled, as the changelog says.
