"""In a cluster that was ever forced, a member whose disk is replaced as the runbook says never comes back.

Steps: five members lose three, are forced, and get a third member again. Later member 2 loses its disk. As in "A lost or damaged
disk" of incidents.md, `ledger/m2` is copied to an empty folder, and both processes are started. On the operator's
machine that folder has no `log` or `store`.
Expected: it copies a checkpoint and the log, and gets its vote back.
Happens: it is in generation 0, if the steps leave `generation-*` out, and every member refuses it.
With `control` just `synod.toml`, `tls` and that file are copied.
"""

from logkit import *

COPIED = ["synod.toml", "tls", "generation-*"] if CONTROL else ["*"]

cluster = Rows().make(members=5, lease="3s").take_over()
cluster.unplug(3, 4, 5)
cluster.must("member", "force", "--fenced", "3,4,5", "--yes")
cluster.must("member", "add", 6)
cluster.unplug(2)
cluster.wipe(2)
os.rename(f"{cluster.dir}/m2", f"{WORK}/ledger-m2")
os.mkdir(f"{cluster.dir}/m2")
succeed(
    command("cp", "-r", *[it for name in COPIED for it in glob.glob(f"{WORK}/ledger-m2/{name}")], f"{cluster.dir}/m2")
)
cluster.boot(2)
status, said = cluster.command("member", "wait", 2, "--timeout", "40s")
verdict(status != 0, said.splitlines()[-1])
