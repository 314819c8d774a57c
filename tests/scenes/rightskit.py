"""What the scripts about accounts and rights share."""

import contextlib
import threading

import psycopg
from lib import WORK, SetupFailed, one_line, wait_for, write
from postgres import Postgres


class Pg(Postgres):
    def create(self, *options, conf="", **how):
        """`conf` has lines of postgresql.conf."""
        write(f"{WORK}/options.conf", conf + "\n")
        return super().create("--lease", "3s", *options, postgres__options_file=f"{WORK}/options.conf", **how)

    def connect(self, member=0, user="u", password="p", dbname="d", connect_timeout=10, **options):
        where = dict(host="127.0.0.1", port=self.port + member, dbname=dbname, connect_timeout=connect_timeout)
        return psycopg.connect(user=user, password=password, autocommit=True, **where, **options)

    def admin(self, *statements, **how):
        return self.sql(*statements, **self.superuser(), **how)

    def ask(self, *statements, **how):
        """The rows, or the error as a text."""
        try:
            return self.sql(*statements, **how)
        except SetupFailed as error:
            return one_line(error, 250)

    def strong(self, sql, member, **how):
        return self.ask(sql, member=member, options="-c synod.strong_reads=on", **how)

    def role(self, member):
        with contextlib.suppress(SetupFailed):
            return self.sql("SELECT synod_role()", member=member, connect_timeout=3)[0][0]

    def catch_up(self, member):
        wait_for("a strong read", lambda: self.strong("SELECT 1", member) == [(1,)])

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
