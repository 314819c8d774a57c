# A late `KILL` hit a stranger

**How it showed.** Drivers cancel a statement by sending `KILL QUERY number` on a new connection to the same address. A review of other databases' bug reports suggested trying that across a failover.
At 0f3f3aec the number of a session on the old primary rolled back somebody else's payment on the new one.

**Cause.** Every MariaDB process numbers its connections from 1, and its statements too, which `KILL QUERY ID` takes. The row store had a range for each member, but each start began at the bottom of it.
So it had the same bug whenever a member was the primary again after a restart.

**Fix.** Both engines take their numbers from `synod_types::Numbering`. Each member has 200,000,000 numbers for connections, so the ninth's end below 2^31. A process begins in the first half of its range, at a place that moves
by 10,000 a second with the time of day. Statements have ranges of 10^14, which end below 2^53. The MariaDB library sets the server's two counters as it is loaded, so there is no new hook.

| option | why not |
|---|---|
| The member and the epoch in the high bits of 64 | The greeting has 32 bits, and some drivers keep them in a signed integer |
| A counter of starts on disk | A member that is replaced has a new disk |
| A range for each epoch | Replicas can be behind one address too, and a process would meet its own open sessions when the ranges come round |
| Let the router rewrite the numbers | It does not read requests, which may be encrypted |

**Tests.** `promises::late_cancels`, on both engines: 80 sessions each before a failover, after it, and on the first member's next process. Without the fix a `KILL` says OK in place of 1094.

**What is left.** 31 bits cannot be unique for ever. The place of a start comes round every 10,000 s, so a process can begin near the numbers that its predecessor gave last. With 1,000 open sessions, one late `KILL` then
has about one chance in 100,000 of meeting one. A MariaDB process that has taken more than 100,000,000 connections may run into the next member's range, with the same odds, and later past 2^31, as a stock server does.
Numbers are now nine or ten digits long.

**Attack.** On MariaDB, `KILL`, `KILL QUERY`, `KILL QUERY ID` and the protocol's own command still end a live statement with the new numbers. Thirty numbers from before a switchover, and sixty from before a crash of all members
that ended on the first primary again, all got 1094. An old statement's number got 1957.
