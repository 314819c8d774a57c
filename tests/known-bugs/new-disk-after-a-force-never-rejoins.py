"""In a cluster that was ever forced, a member whose disk is replaced as the runbook says never comes back.

Steps: five members lose three, are forced, and get a third member again. Later member 2 loses its disk. As in "A lost or damaged
disk" of incidents.md, `synod.toml` and `tls` are copied from `ledger/m2` to an empty folder, and both processes are started.
Expected: it copies a checkpoint and the log, and gets its vote back.
Happens: it is in generation 0, since those steps leave `generation-*` out, and every member refuses it.
With `control` that file is copied too. If the fix is to the runbook, make `COPIED` what it then says.
It is played on request.
"""

from logkit import *

COPIED = ["synod.toml", "tls"] + ["generation-*"] * CONTROL

cluster = Rows().make(members=5, lease="3s").take_over()
cluster.unplug(3, 4, 5)
cluster.must("member", "force", "--fenced", "3,4,5", "--yes")
cluster.must("member", "add", 6)
cluster.unplug(2)
os.rename(f"{cluster.dir}/m2", f"{WORK}/ledger-m2")
os.mkdir(f"{cluster.dir}/m2")
succeed(
    command("cp", "-r", *[it for name in COPIED for it in glob.glob(f"{WORK}/ledger-m2/{name}")], f"{cluster.dir}/m2")
)
cluster.boot(2)
status, said = cluster.command("member", "wait", 2, "--timeout", "40s")
verdict(status != 0, said.splitlines()[-1])
