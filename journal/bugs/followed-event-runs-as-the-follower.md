# A followed `ALTER EVENT` made the follower its definer

**Found by.** An independent test of moving in.

**Problem.** A user's event ran in the following cluster with every privilege, and charged a second fee.

**Cause.** The sender was spelled out only if the statement began with those two words, and this one began with a comment.

**Fix.** The follower goes by tokens, also after `SET STATEMENT`, and replaces `DEFINER = CURRENT_USER`. It stops if the binlog does not name the sender.

**Cost.** None.

**Tests.** `tests/fixed-bugs/followed-event-runs-as-the-follower.py`, and `followed-statements-mean-something-else.py` beside it.
