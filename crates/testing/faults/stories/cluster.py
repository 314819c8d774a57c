"""A cluster from `synod up`, as an outsider reaches it, and the record of what was asked and answered."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter, namedtuple

import pymysql
from pymysql.constants import CLIENT, COMMAND

LEASE = 1.0
PASSWORD = "only-on-loopback"
ROUTER = 0
DEPRECATE_EOF = 1 << 24

Answer = namedtuple("Answer", "rows error text seconds")


class Record:
    """Every request with its answer, one JSON line each, and a tally for each claim."""

    def __init__(self, path):
        self.file, self.lock = path.open("w"), threading.Lock()
        self.checked, self.broken = Counter(), Counter()

    def note(self, **event):
        with self.lock:
            print(json.dumps({"at": time.time(), **event}, default=str), file=self.file, flush=True)

    def require(self, claim, held, evidence):
        with self.lock:
            self.checked[claim] += 1
            self.broken[claim] += not held
        if not held:
            self.note(broken=claim, evidence=evidence)
            print(f"BROKEN {claim}: {str(evidence)[:400]}", flush=True)


class Session:
    """A connection whose failures are answers too. It raises only if it cannot log in."""

    def __init__(self, cluster, member, flags=0):
        self.record, self.member = cluster.record, member
        self.connection = pymysql.connect(
            host="127.0.0.1",
            port=cluster.port + member,
            user="synod",
            password=PASSWORD,
            database="synod",
            autocommit=None,
            read_timeout=20,
            client_flag=CLIENT.MULTI_STATEMENTS | flags,
        )

    def ask(self, sql):
        began, rows, error, text = time.monotonic(), (), None, ""
        try:
            with self.connection.cursor() as cursor:
                cursor.execute(sql)
                while cursor.nextset():
                    pass
                rows = cursor.fetchall()
        except pymysql.Error as failure:
            error, text = failure.args[0], failure.args[-1]
        answer = Answer(rows, error, text, time.monotonic() - began)
        self.record.note(member=self.member, sql=sql[:200], answer=answer._asdict())
        return answer

    def value(self, sql):
        """The first value of the last statement, if it has rows. It must succeed."""
        answer = self.ask(sql)
        if answer.error is not None:
            raise RuntimeError(f"member {self.member} answered {sql[:200]} with {answer}")
        return answer.rows[0][0] if answer.rows else None

    def packets(self, sql):
        """The answer as it came, up to its closing OK, since PyMySQL drops session-state tracking."""
        self.connection._execute_command(COMMAND.COM_QUERY, sql)
        packets = [self.connection._read_packet().get_all_data()]
        while packets[0][0] != 0 and packets[-1][0] != 0xFE:
            packets.append(self.connection._read_packet().get_all_data())
        return packets


class Cluster:
    """With `harmless`, freezes and kills are left out, as a control for the checks."""

    def __init__(self, synod, folder, port, size, record, harmless):
        self.synod, self.folder, self.port, self.record = synod, folder, port, record
        self.members, self.harmless, self.faults = list(range(1, size + 1)), harmless, 0

    def command(self, *words):
        return [self.synod, *map(str, words), "--dir", self.folder]

    def run(self, *words):
        done = subprocess.run(self.command(*words), capture_output=True, text=True, timeout=120, check=False)
        self.record.note(command=words, status=done.returncode, said=done.stdout + done.stderr)
        return done

    def must(self, *words):
        done = self.run(*words)
        if done.returncode:
            raise RuntimeError(f"synod {words} said {done.stdout}{done.stderr}")

    def heal(self):
        """Starts what is down, waits until all are well, and returns the primary and the replicas."""
        self.must("up")
        for _ in range(900):
            status = json.loads(self.run("status", "--json").stdout)
            if status["health"] == "healthy":
                return status["primary"], [member for member in self.members if member != status["primary"]]
            time.sleep(0.1)
        raise RuntimeError(f"the cluster did not recover: {status}")

    def send(self, number, members, settle=0.1):
        """A signal takes a moment to reach every thread, hence `settle`."""
        if self.harmless:
            return
        self.record.note(signal=number.name, members=members)
        self.faults += number != signal.SIGCONT
        files = [self.folder / f"m{member}/{part}.pid" for member in members for part in ("log", "store")]
        for pid in [int(file.read_text()) for file in files]:
            os.kill(pid, number)
        time.sleep(settle)

    @contextlib.contextmanager
    def frozen(self, members):
        self.send(signal.SIGSTOP, members)
        try:
            yield
        finally:
            self.send(signal.SIGCONT, members)

    def kill(self, members):
        self.send(signal.SIGKILL, members)

    def erase(self, members):
        if not self.harmless:
            self.kill(members)
            time.sleep(1)
            for folder in (self.folder / f"m{member}/{part}" for member in members for part in ("log", "store")):
                shutil.rmtree(folder)

    def on_each(self, sql):
        """Each member's answer, as of every acknowledged commit."""
        return [Session(self, member).ask(f"SET synod_read = 'latest'; {sql}") for member in self.members]

    def health(self, member, role):
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{self.port + 40 + member}/health/{role}", timeout=5).status
        except urllib.error.HTTPError as refusal:
            return refusal.code
