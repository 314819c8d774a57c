# `fleet export` passed other keys

**Found by** an independent test of the operator's commands.

**Problem.** It accepted a folder with other shares in subfolders, and wrote over another fleet's share for the same machine.

**Cause.** It looked only one level down, and compared only the names of folders.

**Fix.** It looks through the whole folder, and compares the cluster's ID too.

**Cost.** None.

**Tests.** The script of this name in `tests/fixed-bugs`.
