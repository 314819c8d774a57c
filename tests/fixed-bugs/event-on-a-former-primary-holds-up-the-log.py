"""An event that outlives its primary is never closed, so its lock holds up that member's log for as long as it runs.

An event reads a table for 40 s, in `SET total = (SELECT ...)`. Meanwhile the primary is switched over, and the new one changes a row that it has read.
Expected: the event is ended with its role, or once its lock has held up the replica for a second or two.
What happens: the former primary applies nothing, and answers no strong read, until the event ends. With `control` it says SELECT ... INTO.
"""

import time

from lib import CONTROL, verdict, wait_for, with_probe

cluster = with_probe(cnf="event_scheduler = ON")
primary, replicas = cluster.roles()
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY)", "INSERT INTO account SELECT seq FROM seq_1_to_400")
time.sleep(3)
total = "SUM(id + SLEEP(0.1))"
report = f"SELECT {total} INTO total FROM account" if CONTROL else f"SET total = (SELECT {total} FROM account)"
cluster.sql(
    f"CREATE EVENT nightly ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 2 SECOND DO BEGIN DECLARE total INT; {report}; END"
)
wait_for(
    "the report",
    lambda: cluster.sql("SELECT 1 FROM information_schema.processlist WHERE state = 'User sleep'", user=None),
    20,
)
cluster.make_primary(replicas[0])
wait_for("a write", lambda: cluster.sql("DELETE FROM account WHERE id = 1", "SELECT 1"))
lag = cluster.seconds_until(primary, "SELECT COUNT(*) FROM probe", 50)
verdict(lag is None or lag > 15, f"the former primary answered a strong read after {lag} s")
