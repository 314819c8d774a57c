"""One MariaDB member has another `div_precision_increment`, as while the manual's rolling change of a setting runs.

Expected: that member is refused or named, or all give the same rows.
Seen: it gives another fee for the same row, `synod verify` passes, and status is healthy. The control changes no option.
"""

import re
import signal

from lib import CONTROL, failed, read, verdict, wait, with_probe, write

cluster = with_probe(cnf="div_precision_increment = 4")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY, cents INT, fee VARCHAR(30) AS (CONCAT(cents / 3)))")
member = cluster.replicas()[0]
write(own := f"{cluster.dir}-own.cnf", f"[mariadbd]\ndiv_precision_increment = {4 if CONTROL else 0}\n")
write(cluster.config(member), re.sub("options_file = .*", f'options_file = "{own}"', read(cluster.config(member))))
cluster.kill(f"m{member}/store", signal.SIGTERM)
cluster.start(member, parts=["store"])
wait(lambda: cluster.role(member), 60)
cluster.sql("INSERT payment (id, cents) VALUES (1, 200)")
fees = {it: cluster.ask("SELECT fee FROM payment", it) for it in cluster.members}
is_silent = cluster.command("verify")[0] == 0 and cluster.status()["health"] == "healthy"
differ = len({it for it in fees.values() if not failed(it)}) > 1
verdict(differ and is_silent, f"the members read {fees}; verify and status say nothing: {is_silent}")
