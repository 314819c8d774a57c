# The readers' port lost every `KILL QUERY`

**Found by** an independent test of clients.

**Problem.** A driver cancels over a second connection to the same address. With two replicas that always went to the other one, which answered 1094.

**Cause.** Replicas took turns, and the router cannot read a session within TLS, or move one after its login.

**What failed.** Choosing the replica by a hash of the client's address ends every case, and the script passed with it. But all sessions of one host then share a replica, against the promise that they take turns. The three tests of that promise failed, so it was undone.

**Fix.** While an address has waited 50 ms or more for a replica's answer, its new connections go to that replica. The oldest request counts, since a driver's time limit meets it first. **This is a partial fix.** A `KILL` of a younger request on another replica still gets 1094, as can one whose rows have begun to come.

**Cost.** An address's new sessions are not spread while it runs a long query. Each request at that port reads the clock once, which was not measured.

**Tests.** `tests/fixed-bugs/reader-port-loses-every-kill.py`, which failed at 92187778. `tests/known-bugs/reader-port-loses-the-kill-of-a-younger-query.py` shows what is left.
