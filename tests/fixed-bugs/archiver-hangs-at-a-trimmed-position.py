"""While a member is down, an archiver whose position the others have trimmed archives nothing more, and says nothing.

Expected: it notes the gap and goes on, so that the commits after a new backup can be restored (incidents.md, "A lagging archive").
With `control` all members run.
"""

from toolskit import *

cluster = Cluster().create("--lease", "3s", engine="rowstore", **SHORT_LOG)
archiver = cluster.follow(PLACE)
cluster.sql("CREATE TABLE paid (id INT PRIMARY KEY)")
cluster.backup(PLACE)
cluster.wait_for_the_archive()
archiver.kill()
cluster.trim(cluster.head() + 2)
if not CONTROL:
    cluster.crash(cluster.replicas()[0])
cluster.follow(PLACE)
cluster.backup(PLACE)
position = cluster.commit("INSERT INTO paid VALUES (1)")
is_archived = wait(lambda: (cluster.status()["archives"][0]["archived"] or 0) >= position, 30)
verdict(not is_archived, f"the payment is at {position}; {cluster.status()['archives']}")
