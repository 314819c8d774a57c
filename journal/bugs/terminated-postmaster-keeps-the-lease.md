# After SIGTERM to its postmaster, a PostgreSQL primary refused every login and kept its lease

**Found by** an independent test of PostgreSQL's members.

**Problem.** No new client could write for as long as one idle session stayed open.

**Cause.** To PostgreSQL that signal means to stop once all clients have left. The server ran on, so the store saw nothing wrong.

**Fix.** The library has the postmaster take SIGTERM for SIGINT. The server stops at once, and the store starts it again as a standby.

**Cost.** That signal now ends open sessions.

**Tests.** `tests/fixed-bugs/terminated-postmaster-keeps-the-lease.py`.
