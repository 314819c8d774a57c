"""While a member is down, `synod tail` from a position that the others have trimmed prints nothing, and never ends.

Expected: "position 1 is trimmed", as a log node says once the absent member has been silent for 3 s.
With `control` all members run.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore", **SHORT_LOG)
cluster.trim()
if not CONTROL:
    cluster.crash(cluster.replicas()[0])
status, said = cluster.command("tail", "--from", 1, timeout=30)
verdict("is trimmed" not in said, f"it ends with {status}: {said}")
