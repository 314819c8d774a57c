# On PostgreSQL, wrong passwords were neither slowed nor counted

**Found by** an independent test of rights, and by another of the runbooks.

**Problem.** A wrong password was answered at once, and `SynodLoginsDenied` could never fire.

**Cause.** The library's hook for logins did nothing with a failed one.

**Fix.** It counts the denial for the store's metric. The answer is still not slowed.

**What failed.** It also waited half a second, or until another login was refused for lack of a connection. An independent test of that fix sent 25 wrong passwords a second to a server with 8 free connections, and half of the right logins failed. So the wait was taken out.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-wrong-passwords-keep-others-out.py`. The script of this name, and `postgres-guesses-are-not-slowed.py`, in `tests/known-bugs`, show what is open.
