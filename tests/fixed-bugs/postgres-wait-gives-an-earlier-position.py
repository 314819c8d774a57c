"""In one session on a replica, `synod_wait` gives a lower position than `synod_position()` has just given. There is no fault.

Expected: a member's position never goes backward. Happens: it does, in a few of each 100 requests beside three writers.
The control asks `synod_position()` twice.

It depends on timing.
"""

from lib import CONTROL, verdict
from pgcommits import Background, start

cluster = start()
cluster.sql("CREATE TABLE payment (amount int)")


def pay():
    with cluster.connect() as session:
        while True:
            session.execute("INSERT INTO payment VALUES (1)")


for _ in range(3):
    Background(pay)
reader, falls = cluster.connect(cluster.replicas()[0]), []
for _ in range(5000):
    results = reader.execute(
        f"SELECT synod_position(); SELECT {'synod_position()' if CONTROL else 'synod_wait(0, 1000)'}"
    )
    first, _, second = results.fetchone()[0], results.nextset(), results.fetchone()[0]
    falls += [(first, second)] * (second < first)
verdict(falls, f"the position fell in {len(falls)} of 5000 requests: {falls[:3]}")
