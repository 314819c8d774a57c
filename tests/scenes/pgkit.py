"""PostgreSQL clusters with settings or a version of their own, and stock servers beside them.

A script that needs PostgreSQL NN reads the folder of its programs from PGNN_PROGRAMS, and the library that was built for
it from PGNN_LIBRARY. The others use Debian's server, or the version that PG_MAJOR names.
"""

import contextlib
import os
import re
import shutil

import psycopg
from lib import SYNOD, WORK, SetupFailed, command, need, one_line, spawn, succeed, wait_for, write
from pgmember import Sessions

MAJOR = os.environ.get("PG_MAJOR")
GAVE_UP = r"the rows are damaged.*|the rows have diverged.*|this member is outvoted.*|members differ.*"


def programs(major=MAJOR):
    if not major:
        return "/usr/lib/postgresql/15/bin"
    return need(os.environ.get(f"PG{major}_PROGRAMS"), f"set PG{major}_PROGRAMS and PG{major}_LIBRARY")


def version_settings(major=MAJOR):
    return dict(postgres__programs=programs(major), postgres__library=os.environ[f"PG{major}_LIBRARY"]) if major else {}


def as_options(settings):
    return [f"--set={key.replace('__', '.')}={value}" for key, value in settings.items()]


class Pg(Sessions):
    def create(self, *options, conf="", major=MAJOR, lease="3s", **how):
        """`conf` has lines of postgresql.conf."""
        return super().create("--lease", lease, *options, **self.settings(conf, major), **how)

    def settings(self, conf="", major=MAJOR):
        os.chmod(WORK, 0o755)
        write(self.dir + ".conf", conf + "\n")
        return dict(postgres__options_file=self.dir + ".conf", **version_settings(major))

    def restore(self, place, *options, conf="", members=1):
        return super().restore(place, *options, *as_options(self.settings(conf)), members=members)

    def role(self, member):
        with contextlib.suppress(SetupFailed):
            level = r"-c default_transaction_isolation=read\ committed"
            return self.sql("SELECT synod_role()", member=member, connect_timeout=3, options=level)[0][0]

    def catch_up(self, member):
        wait_for("a strong read", lambda: self.strong("SELECT 1", member) == [(1,)])

    def switch_to(self, member):
        is_there = lambda: self.make_primary(member) or (self.roles()[0] == member and self.sql("SELECT 1"))
        wait_for("the new primary", is_there)

    def checkpoint_all(self):
        """A checkpoint, and a restart point on each replica. Both come by themselves every five minutes."""
        primary, replicas = self.roles()
        self.admin("CHECKPOINT", member=primary)
        for member in replicas:
            self.catch_up(member)
            self.admin("CHECKPOINT", member=member)

    def data(self, member):
        return f"{self.dir}/m{member}/store/engine/data"

    def conninfo(self, member=0):
        login = self.superuser()
        return f"host=127.0.0.1 port={self.port + member} dbname=d user={login['user']} password={login['password']}"

    def gave_up(self):
        found = {member: re.search(GAVE_UP, self.output(member)) for member in self.members}
        return {member: one_line(it[0], 250) for member, it in found.items() if it}


class PgOnSmallDisks(Pg):
    """Each store has a disk of that size, in memory. It takes root."""

    def __init__(self, disk_size):
        super().__init__()
        self.disk_size = disk_size

    def up(self, **options):
        for member in self.members:
            store = f"{self.dir}/m{member}/store"
            os.rename(store, store + ".first")
            os.mkdir(store)
            succeed(command("mount", "-t", "tmpfs", "-o", f"size={self.disk_size}", "tmpfs", store))
            succeed(command("cp", "-a", store + ".first/.", store))
            shutil.rmtree(store + ".first")
        return super().up(**options)


class StockPg:
    """An ordinary server, with the superuser postgres and the database d."""

    def __init__(self, name, port, conf="", initdb=(), before_start=lambda server: None):
        self.name, self.dir, self.port = name, f"{WORK}/{name}", port
        os.chmod(WORK, 0o755)
        os.mkdir(self.dir, 0o700)
        shutil.chown(self.dir, "postgres")
        self.tool("initdb", "--no-sync", "--auth=trust", "--locale=C.UTF-8", "-U", "postgres", *initdb, self.dir)
        with open(f"{self.dir}/postgresql.conf", "a") as file:
            file.write(f"port = {port}\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = ''\n{conf}\n")
        before_start(self)
        self.start()
        self.sql("CREATE DATABASE d", dbname="postgres")

    def tool(self, name, *words):
        return succeed(command(f"{programs()}/{name}", *words, user="postgres"))

    def start(self):
        self.process = spawn(f"{self.name}.out", f"{programs()}/postgres", "-D", self.dir, user="postgres")
        wait_for("the ordinary server", lambda: self.sql("SELECT 1", dbname="postgres"))

    def stop(self):
        self.process.send_signal(2)
        self.process.wait()

    def conninfo(self, dbname="d"):
        return f"host=127.0.0.1 port={self.port} dbname={dbname} user=postgres"

    def sql(self, *statements, dbname="d"):
        try:
            with psycopg.connect(self.conninfo(dbname), autocommit=True) as session:
                last = [session.execute(it) for it in statements][-1]
                return last.fetchall() if last.description else []
        except psycopg.Error as error:
            raise SetupFailed(error) from error

    def hand_over(self, cluster):
        """Starts a cluster of three that was laid out to adopt this server, and cuts over to it."""
        spawn("up.out", SYNOD, "up", "--dir", cluster.dir)
        wait_for("the members to follow", lambda: self.sql("SELECT count(*) FROM pg_stat_replication") == [(3,)])
        self.sql("CHECKPOINT")
        write(self.dir + "/standby.signal", "")
        shutil.chown(self.dir + "/standby.signal", "postgres")
        self.stop()
        self.start()
        password = {**os.environ, "PGPASSWORD": "unused"}
        succeed(cluster.command("cut-over", "--server", f"127.0.0.1:{self.port}", "--user", "postgres", env=password))
