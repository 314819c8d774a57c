"""The dashboard answers wrong passwords at full speed. The control sends them to the row store's SQL port.

It depends on timing. It is played on request.
"""

import base64
import http.client
import time

from lib import CONTROL, PORT, SYNOD, WORK, Cluster, need, spawn, verdict, wait_for, write


def guess(password):
    caller = http.client.HTTPConnection("127.0.0.1", PORT + 60, timeout=30)
    caller.request(
        "GET", "/", headers={"Authorization": "Basic " + base64.b64encode(f"ops:{password}".encode()).decode()}
    )
    return caller.getresponse().status


cluster = Cluster().create("--lease", "3s", engine="rowstore", members=1)
write(f"{WORK}/password", PASSWORD := "0123456789abcdef" * 2)
login = ["--user", "ops", "--password-file", f"{WORK}/password"]
spawn("dashboard.out", SYNOD, "dashboard", "--dir", cluster.dir, "--listen", f"127.0.0.1:{PORT + 60}", *login)
wait_for("the dashboard", lambda: guess(PASSWORD) == 200)
end, count = time.monotonic() + 10, 0
while count < 200 and time.monotonic() < end:
    need(cluster.ask("SELECT 1", 1, password="wrong") == 1045 if CONTROL else guess("wrong") == 401, "no refusal")
    count += 1
verdict(count == 200, f"{count} wrong passwords were answered within 10 s")
