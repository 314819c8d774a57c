"""What the scripts about PostgreSQL's files share."""

import glob
import time

from lib import need, wait, wait_for


def data_directory(cluster, member):
    return need(glob.glob(f"{cluster.dir}/m{member}/store/engine/data"), "no data directory")[0]


def checkpoint_everywhere(cluster):
    """A restart point everywhere, and a moment in which the stores take that in."""
    restart_point_everywhere(cluster)
    time.sleep(2)


def restart_point_everywhere(cluster):
    """What the servers do by themselves every five minutes."""
    tools = cluster.superuser()
    [(redo,)] = cluster.sql("CHECKPOINT", "SELECT redo_lsn::text FROM pg_control_checkpoint()", **tools)
    # A replica that has not yet replayed the checkpoint's record makes no restart point, and its replay would mend the page.
    has_passed = f"SELECT redo_lsn >= '{redo}' FROM pg_control_checkpoint()"
    for member in cluster.replicas():
        wait_for(
            "a restart point", lambda member=member: cluster.sql("CHECKPOINT", has_passed, member=member, **tools)[0][0]
        )


def strong_read(cluster, member, sql, seconds=60):
    """The rows, or None if the member refuses for that long."""
    return wait(lambda: cluster.sql(sql, member=member, options="-c synod.strong_reads=on"), seconds)


def verified(cluster):
    return "passes" if cluster.command("verify")[0] == 0 else "fails"
