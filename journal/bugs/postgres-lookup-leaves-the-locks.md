# A lookup said `aborted`, and the transaction kept its locks

**Found by** an independent test of what SQL sessions see.

**Problem.** The client's machine had vanished amid a long result, and the retry hung.

**Cause.** A session sends its last message before it rolls back. That followed up to 1 MiB of held rows, and blocked. The one signal was used up.

**Fix.** The tap signals a fenced session every half second until it exits.

**Cost.** The locks stay for up to half a second more.

**Tests.** `tests/fixed-bugs/postgres-lookup-leaves-the-locks.py`.
