"""Old servers to move in from, and the manual's steps for doing so."""

import contextlib
import glob
import os
import re
import socket
import threading

import psycopg
import pymysql
from lib import (
    ACCOUNTS,
    CONTROL,
    PORT,
    SYNOD,
    WORK,
    Cluster,
    SetupFailed,
    Stock,
    code_of,
    command,
    connect,
    must,
    need,
    read,
    run,
    spawn,
    succeed,
    wait,
    write,
)
from postgres import Postgres

OLD_PORT = PORT + 60
THREE_TABLES = (
    *[f"CREATE TABLE d.{it} (id INT PRIMARY KEY)" for it in "amz"],
    "INSERT d.m SELECT seq FROM d.seq_1_to_400000",
    "INSERT d.z VALUES (1)",
)


class OldMariaDB(Stock):
    """It has the database `d`, the account `mover` for Synod's commands, and an ordinary account `app`."""

    def __init__(self, *options):
        super().__init__("old", "--log-bin=binlog", "--binlog-format=ROW", port=OLD_PORT)
        self.sql(
            "CREATE DATABASE d",
            "GRANT ALL ON *.* TO mover IDENTIFIED BY 'p' WITH GRANT OPTION",
            "GRANT ALL ON d.* TO app IDENTIFIED BY 'p'",
        )
        os.environ["MYSQL_PWD"] = "p"
        if options:
            self.stop()
            self.options += options
            self.start()

    def login(self, user="app", **options):
        return connect(host="127.0.0.1", port=OLD_PORT, user=user, password="p", database="d", **options)

    def ask(self, sql, **how):
        """Its rows, or the number of the error that it or the login has got."""
        try:
            with self.login(**how) as session:
                return run(session, sql)
        except pymysql.Error as error:
            return code_of(error)

    def adopt(self, *options, members=1, cnf=""):
        """A running cluster that is ready to follow this server."""
        if cnf:
            write(f"{WORK}/members.cnf", f"[mariadbd]\n{cnf}\n")
            options += (f"--set=mariadb.options_file={WORK}/members.cnf",)
        password = os.environ.pop("MYSQL_PWD")
        cluster = Cluster()
        succeed(cluster.adopt(self.backup("backup"), "--follow", "--lease", "3s", *options, members=members))
        os.environ["MYSQL_PWD"] = password
        self.ends = ["--dir", cluster.dir, "--server", f"127.0.0.1:{OLD_PORT}", "--user", "mover"]
        return cluster

    def follow(self):
        return spawn("follow.out", SYNOD, "follow", *self.ends)

    def cut_over(self, timeout=100):
        return command(SYNOD, "cut-over", *self.ends, timeout=timeout)

    def begin_cut_over(self):
        return spawn("cut-over.out", SYNOD, "cut-over", *self.ends)

    def follow_the_cluster(self, cluster):
        """The first half of the way back."""
        with self.login("mover") as session:
            must(session, "SET GLOBAL tx_read_only = OFF")
        with self.login("mover") as session:
            must(
                session,
                f"CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = {cluster.port + 20}, MASTER_USER = 'mover',"
                " MASTER_PASSWORD = 'p', MASTER_CONNECT_RETRY = 1, MASTER_USE_GTID = slave_pos",
                "START SLAVE",
            )

    def return_to(self, cluster, stops_first=True):
        """The second half, once it has caught up."""
        client = ["mariadb", "--no-defaults", "-h127.0.0.1", f"-P{OLD_PORT}", "-umover"]
        if stops_first:
            succeed(command(*client, "-e", "STOP SLAVE"))
        with open(f"{cluster.dir}/reopen-old-server.sql") as script:
            return command(*client, input=script.read())


class OldPostgres:
    """A stock server without checksums. It has the database `d`, which the ordinary role `app` owns."""

    URL = f"postgresql://postgres@127.0.0.1:{OLD_PORT}/postgres"
    PAST_THE_CLOSING = "-c local_preload_libraries="

    def __init__(self, *settings, initdb=(), before_start=lambda self: None):
        os.chmod(WORK, 0o755)
        self.programs = max(glob.glob("/usr/lib/postgresql/*/bin"))
        self.home, self.dir = f"{WORK}/old", f"{WORK}/old/data"
        os.mkdir(self.home)
        os.chmod(self.home, 0o777)
        with open(f"{self.home}/password", "w") as file:
            file.write("secret")
        login = ["-U", "postgres", "-A", "scram-sha-256", f"--pwfile={self.home}/password"]
        succeed(self.tool("initdb", "--no-sync", "--locale=C.UTF-8", *login, *initdb, "-D", self.dir))
        self.set(f"port = {OLD_PORT}", "unix_socket_directories = ''", "listen_addresses = '127.0.0.1'", *settings)
        before_start(self)
        succeed(self.pg_ctl("start"))
        self.sql("CREATE ROLE app LOGIN PASSWORD 'secret'", "CREATE DATABASE d OWNER app", dbname="postgres")

    def tool(self, name, *words, **options):
        account = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"] if os.geteuid() == 0 else []
        return command(*account, f"{self.programs}/{name}", *words, **options)

    def pg_ctl(self, *words):
        return self.tool("pg_ctl", "-D", self.dir, "-l", f"{self.home}/log", *words)

    def set(self, *settings):
        with open(f"{self.dir}/postgresql.conf", "a") as file:
            file.write("".join(it + "\n" for it in settings))

    def connect(self, user="postgres", dbname="d", password="secret", **options):
        where = dict(host="127.0.0.1", port=OLD_PORT, connect_timeout=10)
        if user == "postgres":
            options.setdefault("options", self.PAST_THE_CLOSING)
        return psycopg.connect(user=user, password=password, dbname=dbname, autocommit=True, **where, **options)

    def sql(self, *statements, **how):
        return run_all(lambda: self.connect(**how), statements)

    def lay_out(self, *options, name="c", members=3, url=URL):
        """Step 1. Gives the cluster, and the command's status and output."""
        cluster = self.cluster = Postgres(name)
        cluster.members = tuple(range(1, members + 1))
        words = [
            "up",
            "--no-start",
            "--engine",
            "postgres",
            "--adopt",
            url,
            "--port",
            cluster.port,
            "--members",
            members,
        ]
        words += ["--database", "d", *cluster.LOGIN, "--lease", "3s", "--set=store.memory=64MiB", *options]
        return cluster, cluster.command(*words, env={**os.environ, "PGPASSWORD": "secret"})

    def start_members(self, cluster):
        """Step 2."""
        cluster.start(*cluster.members)
        spawn(f"{cluster.dir}/router.out", SYNOD, "router", "--config", f"{cluster.dir}/router.toml")

    def has_caught_up(self, count=3, seconds=60):
        end = self.sql("SELECT pg_current_wal_flush_lsn()::text")[0][0]
        ready = f"SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '{end}'"
        return wait(lambda: self.sql(ready)[0][0] >= count, seconds)

    def begin_cut_over(self):
        """Runs `synod cut-over` until it asks for the restart, or has ended."""
        ends = ["--dir", self.cluster.dir, "--server", f"127.0.0.1:{OLD_PORT}", "--user", "postgres"]
        write(f"{WORK}/cut-over.out", "")
        moving = spawn("cut-over.out", SYNOD, "cut-over", *ends, env={**os.environ, "PGPASSWORD": "secret"})
        has_asked = wait(lambda: moving.poll() is not None or "Now restart" in read(f"{WORK}/cut-over.out"), 120)
        need(has_asked, f"the cut-over hangs: {read(f'{WORK}/cut-over.out')}")
        return moving

    def restart_as_standby(self, *options):
        write(f"{self.dir}/standby.signal", "")
        return self.pg_ctl("restart", *options)

    def hand_over(self, *options):
        """Step 3. Gives the status and the output of `synod cut-over`."""
        moving = self.begin_cut_over()
        if moving.poll() is None and (restart := self.restart_as_standby(*options))[0]:
            moving.kill()
            return restart
        return moving.wait(120), read(f"{WORK}/cut-over.out")


def as_app(cluster, *statements, member=0, dbname="d", **how):
    where = dict(host="127.0.0.1", port=cluster.port + member, dbname=dbname, connect_timeout=10)
    return run_all(lambda: psycopg.connect(user="app", password="secret", autocommit=True, **where, **how), statements)


def run_all(connect, statements):
    try:
        with connect() as session:
            last = [session.execute(it) for it in statements][-1]
            return last.fetchall() if last.description else []
    except psycopg.Error as error:
        raise SetupFailed(error) from error


def last_words(cluster, member=1, lines=3):
    """The last different lines of a store's output."""
    plain = [re.sub(r"^\S+Z +|\[\d+\] ", "", it) for it in cluster.output(member).splitlines()]
    return " / ".join(list(dict.fromkeys(reversed(plain)))[:lines][::-1])


def cut_over_around(old, act):
    """Runs `synod cut-over`, and calls `act` once the table `a` has been compared. It needs `THREE_TABLES`."""
    moving = old.begin_cut_over()
    reads_m = "SELECT 1 FROM information_schema.processlist WHERE user = 'mover' AND info LIKE '%MD5%`m`%'"
    need(wait(lambda: moving.poll() is not None or old.sql(reads_m), 60, 0.01), "the comparison was not seen")
    with old.connect() as holder:
        # This only holds the comparison up, as a large table would.
        must(holder, "LOCK TABLES d.z WRITE")
        act()
    return moving.wait(100), read(f"{WORK}/cut-over.out").splitlines()[-1]


class Relay:
    """Stands before the old server, and shows `self.see` each request before it passes that on."""

    PORT = OLD_PORT + 2

    def __init__(self, old=None):
        self.see, self.listener, self.boot = lambda request: None, socket.create_server(("127.0.0.1", self.PORT)), 0
        if old:
            old.ends[old.ends.index("--server") + 1] = f"127.0.0.1:{self.PORT}"
        threading.Thread(target=self.accept, daemon=True).start()

    def forget_connections(self):
        """As after a power cut, they carry nothing more, and are closed only once the client sends something."""
        self.boot += 1

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", OLD_PORT))
            except OSError:
                near.close()
                continue
            for source, sink in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(source, sink, source is near, self.boot), daemon=True).start()

    def pump(self, source, sink, is_client, boot):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 18):
                if is_client:
                    self.see(chunk)
                if boot != self.boot:
                    break
                sink.sendall(chunk)
        with contextlib.suppress(OSError):
            if boot == self.boot:
                sink.shutdown(socket.SHUT_RDWR)
            elif is_client:
                source.shutdown(socket.SHUT_RDWR)


def pay_behind_a_stray_file():
    """The old server follows the cluster, and but for the control fails at `d/fee.ibd`. Gives both, and the payment's position."""
    old = OldMariaDB()
    old.sql("USE d", ACCOUNTS)
    cluster = old.adopt()
    succeed(old.cut_over())
    old.follow_the_cluster(cluster)
    if not CONTROL:
        write(f"{old.dir}/d/fee.ibd", "left over")
    cluster.sql("CREATE TABLE fee (id INT PRIMARY KEY)", user="app")
    paid = cluster.commit("UPDATE account SET balance = 70 WHERE id = 1")
    return old, cluster, paid


def followed_postgres():
    """An old server with the table `payment`, and a cluster of one that has caught up with it."""
    old = OldPostgres()
    old.sql("CREATE TABLE payment (id int)", user="app")
    cluster, result = old.lay_out(members=1)
    succeed(result)
    old.start_members(cluster)
    need(old.has_caught_up(1), "the member does not follow")
    return old, cluster
