# A superuser can read the member's key under a shared account

**Found by** an independent check of the known issues. It is open.

**Problem.** Unless Synod ran as root, as it does not under the supplied units, `pg_read_file` gave the key with which the log can be forged.

**Cause.** A process that is not root cannot give its child another account.

**What failed.** The store started such a server under Landlock, which needs no privilege. That can only allow, so the rules named whatever lay beside the way from the root to Synod's own files. The script passed, and so did 26 system tests without root.

An independent test of that fix then broke four layouts that work without it, so it was undone.

- With the member's `tls/ca.pem` as `ssl_ca_file`, or a cluster under `/dev/shm`, the server did not start.
- With keys in `/etc/synod`, a replaced `/etc/hosts` or `/etc/passwd` was closed to the running server.
- So was an included options file that an editor had replaced, and its reload failed with only a line in the log.

A folder above the keys that could not be listed also turned the sandbox off.

Two options lost without a trial. A mount namespace needs user namespaces, which many machines forbid. A second account needs root, or a unit of its own for the server.

**Tests.** `tests/known-bugs/postgres-superuser-shares-the-members-account.py`. `tests/fixed-bugs/postgres-sandbox-closes-the-authoritys-certificate.py` guards against the failed fix.
