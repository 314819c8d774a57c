"""On MariaDB, a sound and confirmed backup is not restored if the archive's segment with its last position is damaged.

Steps: back up a quiet cluster, spoil a byte in the last segment of the archive, and restore.
Expected: the restore needs no record of that segment, so it warns that it cannot compare, and goes on.
The bug: it fails.
With `control` nothing is spoiled.
"""

from toolskit import *

cluster = with_probe()
archiver = cluster.follow(PLACE)
cluster.sql(ACCOUNTS, "UPDATE account SET balance = 7")
cluster.backup(PLACE)
cluster.wait_for_the_archive()
archiver.terminate()
archiver.wait()
if not CONTROL:
    with open(max(filter(os.path.isfile, glob.glob(f"{PLACE}/log/**", recursive=True))), "r+b") as file:
        file.seek(-20, os.SEEK_END)
        file.write(b"spoiled")
status, said = Cluster("restored", PORT + 50).restore(PLACE)
verdict(status, f"the restore said: {last_line(said)}")
