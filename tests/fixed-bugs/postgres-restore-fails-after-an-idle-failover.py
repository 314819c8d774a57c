"""An archive whose last primary has changed no page can be restored.

The last commit before a switchover removes a file, which raises the recovery point to the end of the old timeline.
Nothing then raised it into the new one, and the restore called its own files damaged.
"""

from lib import PORT, WORK, verdict
from pgkit import Pg

cluster, place = (
    Pg().create(conf="autovacuum = off\ncheckpoint_timeout = 1d", store__compare_interval="0s"),
    f"{WORK}/place",
)
_, [successor, _] = cluster.roles()
cluster.follow(place)
cluster.backup(place)
cluster.admin("CHECKPOINT")
cluster.sql("CREATE TABLE payment AS SELECT generate_series(1, 9000)", "CREATE TABLE staging ()", "DROP TABLE staging")
last = cluster.head()
cluster.switch_to(successor)
cluster.wait_for_the_archive()

restored = Pg("r", PORT + 50)
status, said = restored.restore(place, "--position", last + 1)
rows = said[-200:] if status else restored.up().ask("SELECT count(*) FROM payment")
verdict(rows != [(9000,)], f"the restore gives {rows}")
