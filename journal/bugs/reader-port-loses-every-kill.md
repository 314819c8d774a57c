# The readers' port loses every `KILL QUERY`

**Found by** an independent test of clients. It is open.

**Problem.** A driver cancels over a second connection to the same address. With two replicas that goes to the other one, which answers 1094.

**Cause.** Replicas take turns, and the router cannot read a session within TLS, or move one after its login.

**What failed.** The script passed with each of two fixes, but both broke the promise that sessions take turns.

- Choosing the replica by a hash of the client's address puts all sessions of one host on one replica. The three tests of that promise failed.
- Sending a new connection to the replica for which its address has waited longest still lost the `KILL` of a younger query. And an independent test found that closing a prepared statement, which has no answer, looks like a wait. One idle session then drew ten of ten new ones.

**What is left to try.** A replica could pass a `KILL` of an unknown ID on to the others, with the user's name.

**Tests.** `tests/known-bugs/reader-port-loses-every-kill.py`. `tests/fixed-bugs/idle-reader-draws-every-session.py` guards against the second failed fix.
