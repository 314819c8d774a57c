"""A read-only user's query that no KILL interrupts turns the next ALTER TABLE into a stop of all writes, without bound.

Closing its session frees nothing, since the server looks for a kill only between rows. The primary keeps its lease.
"""

import threading
import time

from lib import ACCOUNTS, CONTROL, Cluster, run, user_entry, verdict

# The search takes many minutes. SLEEP can be killed.
SLOW = "SLEEP(100)" if CONTROL else "LOCATE(CONCAT(REPEAT('a', 2000000 + id), 'b'), REPEAT('a', 8000000))"
cluster = Cluster().create(users=user_entry("reader", "p"))
cluster.sql(ACCOUNTS, "CREATE TABLE notes (id INT PRIMARY KEY); INSERT INTO notes VALUES (1)")
reader = cluster.connect(user="reader")
# This sends the query, and does not wait for it.
reader._execute_command(3, f"SELECT {SLOW} FROM notes")
time.sleep(2)
threading.Thread(
    target=run, args=(cluster.connect(timeout=100), "ALTER TABLE notes ADD text INT, ALGORITHM = INSTANT"), daemon=True
).start()
time.sleep(1)
took = cluster.seconds_until(0, "UPDATE account SET balance = balance + 1 WHERE id = 1", 40)
verdict(took is None, f"seconds from an instant ALTER to the next payment on another table: {took or 'over 40'}")
