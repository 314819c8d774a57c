# The binlog address kept the position of a snapshot that had ended

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** After `SET autocommit = 1`, `COMMIT AND CHAIN` or a `COMMIT` with a comment, reads were new and the position was old. A copy and its stream gave payments twice.

**Cause.** The binlog server remembered the position, and guessed from a request's text when the transaction ended.

**Fix.** It remembers nothing. Each question is replaced by SQL that works the answer out from `synod_position()`, as the statement runs on the primary. The regular expressions are gone.
The library could have given the GTID itself. It would then need the epoch of each position and the names of files, and `SHOW MASTER STATUS` has no method to hook. A new binlog server would also not work with the last release's primary.

**Cost.** The arithmetic of names is now in Rust and in SQL, side by side in `coordinates.rs`.

**Tests.** `tests/fixed-bugs/binlog-address-keeps-an-ended-snapshot.py`, and `binlog-address-answers-in-every-shape.py` beside it, which holds the two against each other.
