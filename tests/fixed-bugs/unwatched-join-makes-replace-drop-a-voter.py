"""A newcomer joins after its `member replace` was interrupted, and a much later `member replace` drops a voter.

Steps: `member replace 3` runs out of its `--wait`. Member 4 gets its vote by itself, and nobody runs `member wait`. The operator
keeps members 3 and 4, and retires member 2. Later member 3 dies: run `member replace 3`.
Expected: three voters, at once or after a refusal that says how. With `add` both commands are `member add`, and four are expected.
With `control` the first command is a `member add` that ends.

More cases: add
"""

import sys

from lib import CONTROL, Cluster, verdict, wait_for

IS_ADD = "add" in sys.argv
words = ["add"] if IS_ADD else ["replace", 3]
cluster = Cluster().create("--lease", "3s", engine="rowstore")
voters = lambda: [it["id"] for it in cluster.status()["members"] if it["voter"]]
cluster.command("member", *(["add"] if CONTROL else [*words, "--wait", "1ms"]))
wait_for("member 4's vote", lambda: 4 in voters())
cluster.must("member", "remove", 2)
if not IS_ADD:
    cluster.crash(3)
status, said = cluster.command("member", *words)
if status and "give a new number" in said and voters() == [1, 3, 4]:
    cluster.must("member", *words, *["--with"] * (not IS_ADD), 5)
verdict(voters() != ([1, 3, 4, 5] if IS_ADD else [1, 4, 5]), f"the voters are {voters()}: {said}")
