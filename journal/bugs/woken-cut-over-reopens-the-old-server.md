# A cut-over that woke from a pause reopened the old server

**Found by.** An independent test of the operator's tools.

**Problem.** Another had opened the cluster from a copy of the folder, so both sides took writes.

**Cause.** A command that gave up knew only that it had not opened the cluster itself.

**Fix.** Whoever closes or reopens the old server holds a user lock there. The closing ends by leaving a reserved GTID. With that present, a command reopens only once a primary has shown that it still follows. The lock, the look and the script share one session.

Asking the cluster every time would have kept the old server closed just when the cluster is down.

**Cost.** A paused command's session must be ended before another can close the server.

**Tests.** `tests/fixed-bugs/woken-cut-over-reopens-the-old-server.py`.
