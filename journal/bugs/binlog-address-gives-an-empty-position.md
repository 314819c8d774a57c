# The binlog address gave the empty GTID

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** `@@gtid_binlog_pos` was empty in a prepared statement, beside `NOW()` or with a quoted alias. That means the beginning, so every payment came again.

**Cause.** Whatever the patterns missed got the primary's own variable, and the primary has no binlog.

**Fix.** The variable is found among a request's tokens, and [replaced by an expression](binlog-address-keeps-an-ended-snapshot.md), also in a preparation and among other statements. In quoted text or in a new program's body it gets 1235.
A stored program or `information_schema` can still reach the server's own variable. For a client the library now has that read `unknown`, from which no stream starts.

**Cost.** One more hook. The three GTID variables read `unknown` at the cluster's other addresses, where they were empty.

**Tests.** `tests/fixed-bugs/binlog-address-gives-an-empty-position.py`, and `binlog-address-answers-in-every-shape.py` beside it.
