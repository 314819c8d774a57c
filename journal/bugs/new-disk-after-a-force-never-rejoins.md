# After a force, the steps for a lost disk left the member out

**Found by** an independent test of the log.

**Problem.** In a cluster that was ever forced, a member whose disk was replaced by the runbook was in generation 0, and every member refused it.

**Cause.** The runbook copied `synod.toml` and `tls`, and not `generation-*`.

**Fix.** It copies the member's whole folder, as the first deployment does. A force without `--dir` does not write there, so its steps now say so.
We did not let an empty folder take the generation from its peers: that file is what keeps a member that was given up away from the others.

**Cost.** None.

**Tests.** `fixed-bugs/new-disk-after-a-force-never-rejoins.py`. `operations::runbook` runs the runbook's own lines.
