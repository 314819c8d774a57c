"""A MariaDB primary is stopped in a `CALL` that has committed a schema change. The client loses its connection, in place of
getting error 1180. The control is a switchover.

It depends on timing. It is played on request.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, failed, verdict, wait_for, with_probe

cluster = with_probe()
cluster.sql("CREATE PROCEDURE p() BEGIN CREATE TABLE made (id INT PRIMARY KEY); DO SLEEP(20); DROP TABLE made; END")
primary = cluster.primary()
call = ThreadPoolExecutor().submit(cluster.ask, "CALL p()", primary, timeout=60)
wait_for("the table", lambda: not failed(cluster.ask("SELECT * FROM made")))
if CONTROL:
    cluster.must("switchover")
else:
    cluster.kill(f"m{primary}/store", signal.SIGTERM)
verdict(call.result() != 1180, f"the call got {call.result()}")
