"""How the clients ask each engine for the same thing."""

import hashlib
import re
import subprocess
import tomllib
from pathlib import Path

from sessions import MySqlSession, PostgresSession


def summed(error, lines):
    return [error[:200], len(lines), hashlib.md5(b"\n".join(sorted(lines))).hexdigest()]


class MySql:
    """What the two engines with MySQL's protocol share."""

    Session = MySqlSession
    begin_snapshot = "BEGIN"
    cancel, terminate = "KILL QUERY {}", "KILL CONNECTION {}"
    sequels = ("BEGIN", "BEGIN", "COMMIT", "SET autocommit = 0; SET autocommit = 1")  # each commits what is open
    before_writes, before_a_retry, after_a_retry = (), (), ("ROLLBACK", "SET autocommit = 1")

    def __init__(self, cluster, connect):
        self.cluster, self.connect = cluster, connect

    def found(self):
        self.connect(database=None, is_patient=True).query("CREATE DATABASE IF NOT EXISTS test")

    def is_half_dropped(self, session, sql):
        return False

    def tables(self, session):
        return [
            f"{d}.{t}" for d in ("ddl", "test") for (t,) in session.query(f"USE {d}; SHOW TABLES") if t != "numbers"
        ]

    def digest(self, session, table):
        """Of every row, and on MariaDB of the definition. It owes nothing to `synod verify`."""
        client = f"mariadb -h192.0.2.{session.at} -P{self.cluster.port + session.at} -utest -ptest --skip-ssl -BNe"
        done = subprocess.run([*client.split(), self.dump.format(table)], capture_output=True, check=False)
        return summed(done.stderr.decode(), re.sub(rb" AUTO_INCREMENT=\d+", b"", done.stdout).splitlines())


class RowStore(MySql):
    before_a_retry = ("SET innodb_lock_wait_timeout = 0",)
    snapshot_position, share_of_snapshots = "SELECT synod_position() FROM accounts WHERE id = 0", 1
    minimum = "SET synod_wait_ms = 200, synod_min_position = {}"
    dump = "SET synod_read = 'latest'; SELECT * FROM {0}"

    def choose_reads(self, session, mode):
        session.query("SET synod_read = 'latest'" if mode == "strong" else "SET synod_read = 'local'")

    def is_strong(self, session, mode):
        return mode == "strong" or mode == "default" and (session.role == "primary" or not session.at)

    def read_strongly(self, session, sql):
        return session.query("SET synod_read = 'latest'; " + sql)


class MariaDb(MySql):
    before_writes = ("SET innodb_snapshot_isolation = ON",)
    snapshot_position, share_of_snapshots = "SELECT synod_snapshot()", 0.6
    minimum = "SELECT synod_wait({}, 200)"
    dump = "SELECT * FROM {0}; SHOW CREATE TABLE {0}"

    def choose_reads(self, session, mode):
        session.query("SET wsrep_sync_wait = DEFAULT" if mode == "strong" else "SET wsrep_sync_wait = 0")

    def is_strong(self, session, mode):
        return mode in ("strong", "default")

    def read_strongly(self, session, sql):
        return session.query(sql)

    def read_with_a_bound(self, session, sql):
        """A position, and rows that are no older."""
        return session.results(f"SELECT synod_position(); {sql}")


class Postgres:
    Session = PostgresSession
    begin_snapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ"
    cancel, terminate = "SELECT pg_cancel_backend({})", "SELECT pg_terminate_backend({})"
    sequels = ("BEGIN", "COMMIT", "END")
    before_writes, before_a_retry, after_a_retry = (), (), ()
    snapshot_position, share_of_snapshots = "SELECT synod_position()", 0.7
    minimum = "SELECT synod_wait({}, 200)"

    def __init__(self, cluster, connect):
        self.cluster, self.connect = cluster, connect

    def found(self):
        """The workload deadlocks often, and by default the server would take a second to notice each time."""
        login = tomllib.loads(Path(self.cluster.dir, "admin.toml").read_text())["login"]
        self.connect(user=login["user"], password=login["password"], is_patient=True).query(
            """CREATE SCHEMA test AUTHORIZATION test;
            ALTER ROLE test SET deadlock_timeout = '10ms';
            CREATE USER reader PASSWORD 'reader' IN ROLE pg_read_all_data;
            CREATE USER writer PASSWORD 'writer' IN ROLE test"""
        )

    def is_half_dropped(self, session, sql):
        """Whether it is a `DROP DATABASE` that has left its database in the catalog, but of no use."""
        name = sql.startswith("DROP DATABASE") and sql.split()[-1]
        return bool(name and session.query(f"SELECT 1 FROM pg_database WHERE datname = '{name}' AND datconnlimit = -2"))

    def tables(self, session):
        sql = "SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN ('ddl', 'test')"
        return [table for (table,) in session.query(sql)]

    def digest(self, session, table):
        return summed("", [row.encode() for (row,) in session.query(f"SELECT to_json(t) FROM {table} t")])

    def choose_reads(self, session, mode):
        """A session asks for strong reads as it connects."""
        if mode == "strong":
            session.drop(), session.open(options="-c synod.strong_reads=on", **session.login)
            session.role = session.value("SELECT synod_role()")

    def is_strong(self, session, mode):
        return mode == "strong" or session.role == "primary" or not session.at

    def read_strongly(self, session, sql):
        if session.value("SELECT synod_role()") != "primary":
            position = self.connect(is_patient=session.is_patient).value("SELECT synod_position()")
            session.query(f"SELECT synod_wait({position}, {50000 if session.is_patient else 5000})")
        return session.query(sql)

    def read_with_a_bound(self, session, sql):
        return session.query("SELECT synod_wait(0, 200)"), session.query(sql)


DIALECTS = dict(rowstore=RowStore, mariadb=MariaDb, postgres=Postgres)
