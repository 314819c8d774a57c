# A machine's share carried other machines' keys

**Found by** an independent test of the operator's runbooks.

**Problem.** With one `--to SHARE` for each machine in turn, the third got all three members' keys.

**Cause.** `fleet export` added to whatever was there.

**Fix.** Before it writes, it refuses a folder in which any cluster has a key that is not part of this share. It deletes nothing, since the folder may be in use. The same share can be exported again, as after a renewal.

**Cost.** A machine with members and routers needs `--host` and `--routers` in one command.

**Tests.** `tests/fixed-bugs/export-hands-out-other-machines-keys.py`.
