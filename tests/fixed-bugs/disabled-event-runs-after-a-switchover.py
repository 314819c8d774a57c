"""An event that the primary shows as DISABLED begins to run after a switchover.

A one-time event with ON COMPLETION PRESERVE runs, and the scheduler disables it, outside the log. `ALTER EVENT` then gives it a new schedule,
without ENABLE, so it stays disabled, as on a stock server.
Expected: all members show one status, and a change of primary does not start the event.
What happens: the replicas have it ENABLED, `synod verify` passes, and the next primary runs it. With `control` the ALTER says DISABLE.
"""

import time

from lib import CONTROL, verdict, wait_for, with_probe

cluster = with_probe(cnf="event_scheduler = ON")
cluster.sql("CREATE TABLE payout (id INT AUTO_INCREMENT PRIMARY KEY)")
time.sleep(3)
cluster.sql(
    "CREATE EVENT pay ON SCHEDULE AT NOW() + INTERVAL 1 SECOND ON COMPLETION PRESERVE DO INSERT INTO payout VALUES ()"
)
payouts = lambda: cluster.sql("SELECT COUNT(*) FROM payout")[0][0]
wait_for("the event to run", payouts)
time.sleep(1)
cluster.sql("ALTER EVENT pay ON SCHEDULE EVERY 1 SECOND" + (" DISABLE" if CONTROL else ""))
time.sleep(4)
shown = [cluster.sql("SELECT status FROM information_schema.events", member=it)[0][0] for it in cluster.members]
before = payouts()
cluster.make_primary(cluster.replicas()[0])
time.sleep(7)
after = payouts()
verdict(
    len(set(shown)) > 1 or (before == 1 and after > 1),
    f"the members show {shown}; {before} payout before the switchover, and {after} after it",
)
