"""`synod tail --follow` never takes up a renewed certificate, and then prints nothing more, without a word.

Steps: start the tail, and run `synod cert renew` in its folder. Then the old certificate ends:
`revoked` (the default): by `synod cert revoke admin`.
`authority`: by the steps that replace the authority. The second is enough, since the tail does not trust the new one.
`expired`: by its time, after which the log nodes restart one by one.

Expected: the tail prints the next payment, as the archiver beside it stores it, or it fails.
Seen: it stays alive, and prints neither the payment nor an error.
With `control` the old certificate stays valid, under the same authority.

More cases: authority, expired
"""

import signal
import sys
import time

from lib import ACCOUNTS, CONTROL, SYNOD, WORK, Cluster, read, spawn, verdict, wait, wait_for

cluster = Cluster().create("--lease", "3s", engine="rowstore")
cluster.sql(ACCOUNTS)
if "expired" in sys.argv:
    cluster.must("cert", "renew", "admin", "--valid-for", "1h" if CONTROL else "8s")
tail = spawn("tail.out", SYNOD, "tail", "--dir", cluster.dir, "--follow")
wait_for("the tail", lambda: "balance" in read(f"{WORK}/tail.out"))
if "authority" in sys.argv and not CONTROL:
    cluster.must("cert", "new-authority")
cluster.must("cert", "renew")
if "expired" in sys.argv:
    time.sleep(9)
    for member in cluster.members:
        cluster.kill(f"m{member}/log", signal.SIGTERM)
        cluster.up().roles()
elif not CONTROL:
    cluster.must("cert", *(["drop-authority"] if "authority" in sys.argv else ["revoke", "admin"]))
time.sleep(3)
before = read(f"{WORK}/tail.out")
wait_for("a payment", lambda: cluster.commit("UPDATE account SET balance = 4711001 WHERE id = 1"))
has_spoken = wait(lambda: tail.poll() or "4711001" in read(f"{WORK}/tail.out"), 40)
said = read(f"{WORK}/tail.out")[len(before) :]
verdict(not has_spoken, f"the tail's exit status is {tail.poll()}, and since the payment it has printed {said!r}")
