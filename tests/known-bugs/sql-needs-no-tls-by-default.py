"""By default SQL needs no TLS, and an archive is neither encrypted nor signed.

A client inserts a secret without TLS, and the archiver copies the log. Expected: the login is refused, and the archive hides the secret.
With `control` TLS is required.
"""

from lib import *

cluster = Cluster().create(engine="rowstore", **dict(store__require_tls="true") if CONTROL else {})
cluster.follow(f"{WORK}/place")
answer = cluster.ask("CREATE TABLE t (id VARCHAR(20) PRIMARY KEY); INSERT INTO t VALUES ('a secret')")
cluster.wait_for_the_archive()
is_readable = any(
    "a secret" in read(it) for it in glob.glob(f"{WORK}/place/log/**", recursive=True) if os.path.isfile(it)
)
verdict(not failed(answer) or is_readable, f"the insert gave {answer}; the archive shows it: {is_readable}")
