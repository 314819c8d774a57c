"""While one store is down, a log-only member that has lost its disk never gets its vote back.

Steps: three full and two log-only members. Member 3 dies, and member 5 is started again on an empty disk. Members 1, 2 and 4
are a majority, and take writes.
Expected: member 5 "gets its vote back if the others are a majority" (incidents.md; guarantee 17).
Happens: it copies the whole log, and stays without a vote for as long as member 3 is away. The next failure stops all writes.
With `control` member 3 stays up, and member 5 votes within seconds.
It is played on request.
"""

from logkit import *

cluster = Rows().make("--log-only", 2, members=3, lease="3s").take_over()
if not CONTROL:
    cluster.unplug(3)
cluster.halt(5)
cluster.wipe(5)
need(cluster.seconds_until_a_write(30) is not None, "the majority takes no writes")
cluster.boot(5)
status, said = cluster.command("member", "wait", 5, "--timeout", "45s")
verdict(
    status != 0,
    f"{said.splitlines()[-1]} The leader said: {re.findall('INFO (.* vote.*)', cluster.output(cluster.primary(), 'log'))}",
)
