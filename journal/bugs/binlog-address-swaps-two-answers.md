# The binlog address swapped two answers

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** A reader sent a count and `SELECT @@gtid_binlog_pos` without waiting. It got the log's position for the count, and a GTID that was made of the count.

**Cause.** The binlog server forwarded a request without waiting for its answer, and took the next packet for the answer to a question of its own.

**Fix.** `relay.rs` follows each answer to its end, and only then is the next request taken. The server also [asks no more for positions](binlog-address-keeps-an-ended-snapshot.md).

**Cost.** Requests that are sent together reach the primary one by one. The server holds one whole row of an answer, where it held 64 kB. Neither was measured.

**Tests.** `tests/fixed-bugs/binlog-address-swaps-two-answers.py`, and `binlog-address-answers-in-every-shape.py` beside it.
