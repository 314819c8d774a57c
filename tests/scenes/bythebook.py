"""A cluster as docs/operating/deploy.md lays it out: the operator keeps `ledger/`, and each process runs from a copy.

The processes run as an ordinary user if the script runs as root, and are started again a second after they end.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request

import psycopg
import pymysql
from lib import (
    SYNOD,
    WORK,
    Cluster,
    SetupFailed,
    command,
    connect,
    must,
    one_line,
    read,
    spawn,
    succeed,
    wait,
    wait_for,
)

ACCOUNT = dict(user="nobody", group="nogroup", extra_groups=[]) if os.geteuid() == 0 else {}


def get(port, path):
    """The status and the text of a page."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}{path}", timeout=5
        ) as page:
            return page.status, page.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


class Unit:
    def __init__(self, part, config):
        self.part, self.config, self.out = part, config, f"{os.path.dirname(config)}.{part}.out"
        self.process, self.is_wanted, self.starts, self.lock = None, False, 0, threading.Lock()
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        while not time.sleep(1):
            with self.lock:
                if self.is_wanted and self.process.poll() is not None and os.path.exists(self.config):
                    self.launch()

    def launch(self):
        self.starts += 1
        self.process = spawn(self.out, SYNOD, self.part, "--config", self.config, umask=0o077, **ACCOUNT)

    def start(self):
        with self.lock:
            if not self.is_wanted:
                self.launch()
                self.is_wanted = True

    def stop(self, number=signal.SIGTERM):
        with self.lock:
            self.is_wanted = False
        self.process.send_signal(number)
        try:
            self.process.wait(90)
        except subprocess.TimeoutExpired:
            self.stop(signal.SIGKILL)


class Ledger(Cluster):
    """Has the user `synod`, and the database d."""

    def init(self, engine, *options, members=3, start=True):
        os.chmod(WORK, 0o755)
        self.engine, self.units = engine, {}
        hosts = ",".join(["127.0.0.1"] * members)
        self.must("init", "--hosts", hosts, "--port", self.port, "--engine", engine, "--database", "d",
                  "--set", "store.memory=64MiB", "--set", "store.max_connections=100", "--set", "store.threads=2",
                  "--lease", "3s", *options)  # fmt: skip
        self.members = tuple(range(1, members + 1))
        self.password = read(f"{self.dir}/password").strip()
        return self.deploy_all() if start else self

    def deploy_all(self):
        for member in range(1, 10):
            if os.path.exists(self.config(member)):
                self.deploy(member, create=True)
        return self.deploy_router()

    def deploy_router(self):
        os.makedirs(f"{self.home(0)}/tls")
        self.copy(0, "router.toml")
        self.copy_tls(0)
        self.units[0] = {"router": Unit("router", f"{self.home(0)}/router.toml")}
        self.start(0)
        self.wait_until_healthy()
        if self.engine != "postgres":
            wait_for("the database", lambda: not self.sql("CREATE DATABASE IF NOT EXISTS d", database=None))
        wait_for("a table", lambda: not self.sql("CREATE TABLE IF NOT EXISTS paid (id BIGINT PRIMARY KEY)"))
        return self

    def wait_until_healthy(self, seconds=90):
        wait_for("a healthy cluster", lambda: self.status()["health"] == "healthy", seconds)

    def home(self, member):
        """The folder on that member's machine. Member 0 is the router."""
        return f"{self.dir}-db{member}"

    def own(self, member):
        if ACCOUNT:
            command("chown", "-R", "nobody:nogroup", self.home(member))

    def copy(self, member, *names):
        for name in names:
            succeed(
                command(
                    "cp", "-r", f"{self.dir}/m{member}/{name}" if member else f"{self.dir}/{name}", self.home(member)
                )
            )
            if ACCOUNT:
                command("chown", "-R", "nobody:nogroup", f"{self.home(member)}/{name}")

    def copy_tls(self, member):
        if member:
            return self.copy(member, "tls")
        succeed(command("cp", "-r", f"{self.dir}/tls/router", f"{self.home(0)}/tls/"))
        self.own(0)

    def reload(self, member):
        for unit in self.units[member].values():
            unit.process.send_signal(signal.SIGHUP)

    def deploy_certificates(self, *members):
        for member in members or self.units:
            self.copy_tls(member)
            self.reload(member)

    def deploy(self, member, create=False):
        shutil.rmtree(self.home(member), ignore_errors=True)
        succeed(command("cp", "-r", f"{self.dir}/m{member}", self.home(member)))
        self.own(member)
        config = f"{self.home(member)}/synod.toml"
        if create:
            succeed(command(SYNOD, "log", "--config", config, "--create", **ACCOUNT))
        is_log_only = f'[[peers]]\nid = {member}\nkind = "log-only"' in read(config)
        self.units[member] = {part: Unit(part, config) for part in (["log"] if is_log_only else ["log", "store"])}
        self.start(member)

    def start(self, *members, parts=("log", "store", "router")):
        for member in members:
            for part in parts:
                if part in self.units[member]:
                    self.units[member][part].start()

    def stop(self, *members, parts=("store", "log", "router"), number=signal.SIGTERM):
        for part in parts:
            for member in members:
                if part in self.units[member]:
                    self.units[member][part].stop(number)

    def change_setting(self, member, *names, seconds=60):
        """The manual's three steps. Gives what `synod member wait` says."""
        self.copy(member, "synod.toml", *names)
        self.stop(member)
        self.start(member)
        return command(
            SYNOD, "member", "wait", member, "--config", f"{self.home(member)}/synod.toml", "--timeout", f"{seconds}s"
        )

    def output(self, member=None, part="store"):
        return "".join(read(f"{self.home(it)}.{part}.out") for it in (self.members if member is None else [member]))

    def connect(self, member=0, user="synod", password=None, database="d", timeout=10, **options):
        where = dict(host="127.0.0.1", port=self.port + member, user=user, password=password or self.password)
        if self.engine == "postgres":
            return psycopg.connect(autocommit=True, dbname=database, connect_timeout=timeout, **where, **options)
        return connect(timeout, database=database, **where, **options)

    def sql(self, *statements, member=0, **how):
        try:
            with self.connect(member, **how) as session:
                if self.engine != "postgres":
                    return must(session, *statements)
                last = [session.execute(it) for it in statements][-1]
                return last.fetchall() if last.description else []
        except (psycopg.Error, pymysql.Error) as error:
            raise SetupFailed(one_line(error)) from error

    def attempt(self, *statements, **how):
        """The rows, or the text of the error."""
        try:
            return self.sql(*statements, **how)
        except SetupFailed as error:
            return str(error)

    def verifying(self):
        """The options of a client that checks the server's certificate."""
        authority = f"{self.dir}/tls/admin/ca.pem"
        if self.engine == "postgres":
            return dict(sslmode="verify-full", sslrootcert=authority)
        return dict(ssl_ca=authority, ssl_verify_cert=True, ssl_verify_identity=True)

    def pay(self, **how):
        """True, or the text of the error."""
        answer = self.attempt(f"INSERT INTO paid VALUES ({time.time_ns()})", **how)
        return answer if isinstance(answer, str) else True

    def pays_within(self, seconds, **how):
        return bool(wait(lambda: self.pay(**how) is True, seconds, 0.5))

    @contextlib.contextmanager
    def paying(self, **how):
        """Pays all the time on new connections, and lends out the IDs that were confirmed and the errors."""
        paid, errors, done = [], [], threading.Event()

        def go_on():
            while not done.wait(0.05):
                number = time.time_ns()
                answer = self.attempt(f"INSERT INTO paid VALUES ({number})", **how)
                errors.append(answer) if isinstance(answer, str) else paid.append(number)

        (thread := threading.Thread(target=go_on, daemon=True)).start()
        try:
            yield paid, errors
        finally:
            done.set()
            thread.join(30)
