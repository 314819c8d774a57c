"""What the scripts about accounts and rights share."""

import threading

import psycopg
from lib import WORK, wait_for, write
from pgmember import Sessions


class Pg(Sessions):
    def create(self, *options, conf="", **how):
        """`conf` has lines of postgresql.conf."""
        write(f"{WORK}/options.conf", conf + "\n")
        return super().create("--lease", "3s", *options, postgres__options_file=f"{WORK}/options.conf", **how)

    def cut_off(self, member, is_cut=True):
        for link in self.links_of(member):
            link.cut(is_cut)


class Sent(threading.Thread):
    """A request whose answer may never come. `answer` is then "ok", an SQLSTATE, "closed", or None."""

    def __init__(self, session, sql):
        super().__init__(daemon=True)
        self.session, self.sql, self.answer = session, sql, None
        self.start()

    def run(self):
        try:
            self.session.execute(self.sql)
            self.answer = "ok"
        except psycopg.Error as error:
            self.answer = error.sqlstate or "closed"


def checkpoint_everywhere(cluster):
    """What the servers do by themselves every five minutes."""
    [(redo,)] = cluster.admin("CHECKPOINT", "SELECT redo_lsn::text FROM pg_control_checkpoint()")
    has_passed = f"SELECT redo_lsn >= '{redo}' FROM pg_control_checkpoint()"
    for member in cluster.replicas():
        wait_for("a restart point", lambda member=member: cluster.admin("CHECKPOINT", has_passed, member=member)[0][0])
