"""`synod member replace 3 --with 4` removes voter 3 although member 4 is a standby, and never votes.

Steps: three voters and a standby. Run the runbook's command, which "waits for 4's vote, removes 3". Then lose one member.

Expected: it refuses, or three voters remain.
Seen: it succeeds, two voters remain, status says healthy, and the next failure stops all writes.

With `control` member 4 is added as a full member.
"""

import signal

from bythebook import Ledger
from lib import CONTROL, verdict

cluster = Ledger("ledger").init("rowstore", "--set", "store.flush_interval=1s")
cluster.must("member", "add", 4, "--host", "127.0.0.1", "--no-start", *([] if CONTROL else ["--standby"]))
cluster.deploy(4)
code, said = cluster.command("member", "replace", 3, "--with", 4, "--no-start", "--wait", "30s")
status = cluster.status()
voters = [it["id"] for it in status["members"] if it["voter"]]
cluster.stop(1, number=signal.SIGKILL)
verdict(
    len(voters) < 3,
    f"exit status {code}; voters: {voters}; {status['health']}; writes after one failure: {cluster.pays_within(15)}",
)
