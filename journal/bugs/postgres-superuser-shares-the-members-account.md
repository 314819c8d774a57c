# A superuser could read the member's key under a shared account

**Found by** an independent check of the known issues.

**Problem.** Unless Synod ran as root, as it does not under the supplied units, `pg_read_file` gave the key with which the log can be forged.

**Cause.** A process that is not root cannot give its child another account.

**Fix.** The store starts such a server under Landlock, which needs no privilege. That can only allow, so the rules name whatever lies beside the way from the root to Synod's own files: the keys, the configuration, the log, and in a cluster's folder those of the other members and of the administrator. It also keeps the server out of the store's memory.

Two options lost without a trial. A mount namespace needs user namespaces, which many machines forbid. A second account needs root, or a unit of its own for the server.

**Cost.** The server cannot use a file that is made or replaced later directly in one of the folders on that way, and no program that it runs gains rights.
Without Landlock, or if one of those folders cannot be listed, the store warns and runs the server as before. Outside the supplied units, a superuser can still change the account's other files, such as its shell's profile, and so run a program outside the sandbox later.

**Tests.** `tests/fixed-bugs/postgres-superuser-shares-the-members-account.py`.
