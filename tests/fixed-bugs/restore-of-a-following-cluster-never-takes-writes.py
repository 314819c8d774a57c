"""A restore to a point before the cut-over gives a cluster that refuses all writes, and that no command opens (MariaDB).

Steps: adopt with `--follow`, and take the first backup before the cut-over. Cut over. Restore that backup, and start it.
Expected: it takes writes, as `synod up` says. With `control` the backup comes after the cut-over.
"""

from toolskit import *

old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)")
cluster = old.adopt()
steps = [lambda: cluster.backup(PLACE), lambda: succeed(old.cut_over())]
for step in reversed(steps) if CONTROL else steps:
    step()
restored = Cluster("restored", PORT + 100)
succeed(restored.restore(PLACE))
said = restored.must("up").splitlines()[0]
answer = restored.ask("INSERT t VALUES (1)")
old.ends[1] = restored.dir
verdict(
    failed(answer), f"`up` says `{said[:19]}`; a write gives {answer}; `cut-over` says `{last_line(old.cut_over()[1])}`"
)
