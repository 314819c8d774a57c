"""Without a majority's word, `synod tail` ends before acknowledged commits, and exits with 0.

Member 1 is cut off while five payments commit. The two other log nodes then pause while the tail runs.

Expected: all five payments, or a failure, or at least a warning.
Happens: it prints the log without them, says nothing, and succeeds.
In the control nothing pauses.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore", relays=True)
cluster.make_primary(2)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
wait_for("member 1", lambda: cluster.sql("SET synod_read = 'latest'", "SELECT COUNT(*) FROM payment", member=1))
for link in cluster.links_of(1):
    link.cut()
cluster.sql(*[f"INSERT INTO payment VALUES ({key})" for key in range(5)])
for member in [] if CONTROL else [2, 3]:
    cluster.send(f"m{member}/log", signal.SIGSTOP)
status, said = cluster.command("tail")
count, warnings = said.count('"op":"insert"'), [it for it in said.splitlines() if not it.startswith("{")]
verdict(
    count < 5 and not (status or warnings), f"{count} of 5 payments, the status {status}, and the warnings {warnings}"
)
