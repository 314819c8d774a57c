"""After members are stopped one at a time, a majority of them may wait for the rest, or for an operator.

Members 1, 2 and 3 are stopped in turn, and 1 and 2 are started. Expected: they take writes. With `control` all stop at once.
It is played on request.
"""

from logkit import *

cluster = Rows().make(lease="3s").take_over()
for members in [MEMBERS] if CONTROL else [[it] for it in MEMBERS]:
    cluster.halt(*members, how=signal.SIGTERM)
    time.sleep(4)
cluster.boot(1, 2)
took = cluster.seconds_until_a_write(20)
verdict(took is None, f"seconds until a write: {took}")
