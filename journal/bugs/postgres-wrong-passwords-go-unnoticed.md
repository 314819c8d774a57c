# On PostgreSQL, wrong passwords were neither slowed nor counted

**Found by** an independent test of rights, and by another of the runbooks.

**Problem.** A wrong password was answered at once, and `SynodLoginsDenied` could never fire.

**Cause.** The library's hook for logins did nothing with a failed one.

**Fix.** It counts the denial for the store's metric, and waits half a second. The wait holds a connection, so it ends once another login is refused for lack of one.

**Cost.** A guesser who does not wait for the answer is limited only by the number of connections.

**Tests.** `tests/fixed-bugs/postgres-guesses-are-not-slowed.py`, `tests/fixed-bugs/postgres-wrong-passwords-go-unnoticed.py`.
