"""A cluster whose members have ext4 images of their own, and are restarted as by the supplied units, with clients
that record what they are told, and a check of that record. It takes root."""

import collections
import contextlib
import ctypes
import fcntl
import itertools
import os
import random
import signal
import struct
import subprocess
import threading
import time

import psycopg
import pymysql
from lib import SYNOD, WORK, Cluster, SetupFailed, command, need, one_line, read, succeed, wait, write
from postgres import Postgres

LIBC = ctypes.CDLL(None, use_errno=True)
ERRORS = (pymysql.Error, psycopg.Error, OSError, SetupFailed)
MEANS_NO = {1290, 1040, 1213, 1020, 1205, 1317, 3024, 1041, 1927}
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f} {time.strftime('%T')}]", *words, flush=True)


def sh(line):
    return succeed(command("sh", "-c", line))


def within(seconds, work):
    """What `work` returns, or None if it takes longer. It is left running."""
    result = []
    thread = threading.Thread(target=lambda: result.append(work()), daemon=True)
    thread.start(), thread.join(seconds)
    return result[0] if result else None


def dirty_pages(fd, at=0, length=1 << 32):
    """How many pages of that part of a file the kernel has yet to write."""
    answer = ctypes.create_string_buffer(40)
    LIBC.syscall(451, fd, struct.pack("QQ", at, length), answer, 0)  # cachestat
    return struct.unpack("5Q", answer.raw)[1]


def code(error):
    if isinstance(error, psycopg.Error):
        return error.sqlstate or "lost"
    number = error.args[0] if error.args and isinstance(error, pymysql.Error) else 0
    return number if isinstance(number, int) and number and not 2000 <= number < 3000 else "lost"


class Rig:
    def __init__(self, engine, size="1G", lease="3s", env=None, cnf=None, mkfs="", options=(), **settings):
        self.engine, self.is_postgres, self.env, self.size = engine, engine == "postgres", env, size
        self.c = c = Postgres() if self.is_postgres else Cluster()
        self.processes, self.exits, self.lock = {}, [], threading.RLock()
        os.chmod(WORK, 0o755)
        if cnf:
            write(c.dir + ".cnf", cnf + "\n" if self.is_postgres else f"[mariadbd]\n{cnf}\n")
            settings[f"{engine}__options_file"] = c.dir + ".cnf"
        settings.setdefault("store__threads", 4)
        sets = [f"--set={key.replace('__', '.')}={value}" for key, value in settings.items()]
        where = ("--port", c.port, "--engine", engine, "--database", "d", "--lease", lease)
        c.must("up", "--no-start", *where, *c.LOGIN, *options, *sets)
        for n in c.members:
            home = self.home(n)
            if size:
                sh(f"mv {home} {home}.new && mkdir {home} && truncate -s {size} {WORK}/{n}.img")
                sh(f"mkfs.ext4 -q -m 0 -b 4096 -J size=16 {mkfs} {WORK}/{n}.img")
                self.mount(n)
                sh(f"rm -rf {home}.new/log; cp -a {home}.new/. {home} && rm -r {home}.new && sync -f {home}")
            if not os.path.exists(f"{home}/log"):
                succeed(command(SYNOD, "log", "--config", c.config(n), "--create"))
        for n in (0, *c.members):
            self.start(n)
        threading.Thread(target=self.supervise, daemon=True).start()
        need(self.well(120), "the cluster did not start: " + self.said(1)[-500:])
        if not self.is_postgres:
            c.sql("CREATE DATABASE IF NOT EXISTS d", database=None)

    def home(self, n):
        return f"{self.c.dir}/m{n}"

    def mount(self, n):
        sh(f"mount -o loop,discard {WORK}/{n}.img {self.home(n)}")

    def said(self, n, part="store"):
        return read(f"{WORK}/{part}{n}.out")

    # Processes. Member 0 is the router.

    def start(self, n, *parts):
        for part in parts or (("log", "store") if n else ("router",)):
            config = self.c.config(n) if n else f"{self.c.dir}/router.toml"
            env = {**(self.env or os.environ), "FAULT": f"/dev/shm/fault-{part}{n}"}
            with self.lock, open(f"{WORK}/{part}{n}.out", "a") as out:
                if (n, part) not in self.processes:
                    words = [SYNOD, part, "--config", config]
                    self.processes[n, part] = subprocess.Popen(
                        words, stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=env
                    )

    def supervise(self):
        while True:
            time.sleep(1)
            with self.lock, contextlib.suppress(OSError, RuntimeError):
                for (n, part), process in list(self.processes.items()):
                    if process.poll() is not None:
                        self.exits.append((n, part, process.returncode))
                        del self.processes[n, part]
                        self.start(n, part)

    def pids(self, n, part):
        """That process, and all that it has started."""
        mark, found = f"FAULT=/dev/shm/fault-{part}{n}\0", []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                inside = part == "store" and os.readlink(f"/proc/{pid}/cwd").startswith(self.home(n) + "/store")
                if inside or mark in read(f"/proc/{pid}/environ"):
                    found.append(int(pid))
        return found

    def send(self, n, number, *parts):
        for part in parts or ("log", "store"):
            for pid in self.pids(n, part):
                with contextlib.suppress(OSError):
                    os.kill(pid, number)

    def stop(self, n, *parts):
        parts = parts or ("log", "store")
        with self.lock:
            ending = [self.processes.pop((n, part)) for part in parts if (n, part) in self.processes]
        for process in ending:
            process.kill(), process.wait()
        wait(lambda: self.send(n, signal.SIGKILL, *parts) or not any(self.pids(n, it) for it in parts), 20)

    def well(self, seconds=90):
        """The primary, once all members vote and serve."""

        def look():
            status = self.c.status()
            fine = all(it["voter"] and it["copy"] and it["role"] in ("primary", "replica") for it in status["members"])
            return fine and status["health"] == "healthy" and status["primary"]

        return wait(look, seconds, 0.4)

    # Disks.

    def free(self, n):
        found = os.statvfs(self.home(n))
        return found.f_bavail * found.f_frsize

    def fill(self, n, leave=0):
        """Another program takes the room."""
        with open(f"{self.home(n)}/filler", "ab") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, max(1, self.free(n) - leave))

    def unfill(self, n):
        os.remove(f"{self.home(n)}/filler")

    def write_back_some(self, n, share):
        """Has the kernel write that share of the dirty pages, as it may at any time."""

        def visit(fd, at, length):
            if not dirty_pages(fd, at, length):
                return 0
            if length > 4096:
                return visit(fd, at, length // 2) + visit(fd, at + length // 2, length // 2)
            if random.random() < share:
                LIBC.sync_file_range(fd, ctypes.c_int64(at), ctypes.c_int64(4096), 7)
            return 1

        count = 0
        for folder, _, names in os.walk(self.home(n)):
            for path in filter(os.path.isfile, (f"{folder}/{it}" for it in names)):
                with contextlib.suppress(OSError), open(path, "rb") as file:
                    count += visit(file.fileno(), 0, 1 << 32)
        return count

    def cut_power(self, members, torn=True):
        for n in members:
            self.send(n, signal.SIGSTOP)
        for n in members:
            if torn:
                self.write_back_some(n, random.choice((0.2, 0.5, 0.8)))
                with contextlib.suppress(OSError), open(f"{self.home(n)}/other", "a") as file:
                    file.write("x"), file.flush(), os.fsync(file.fileno())
            folder = os.open(self.home(n), os.O_RDONLY)
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # shut down without a flush
            os.close(folder)
        for n in members:
            self.stop(n)

    def boot(self, n):
        sh(f"for n in $(seq 200); do umount {self.home(n)} 2>/dev/null && exit; sleep 0.1; done; exit 1")
        self.mount(n)
        for receipt in self.c.receipts(n):
            os.remove(receipt)
        self.start(n)

    # SQL.

    def connect(self, n=0, timeout=20):
        if self.is_postgres:
            return self.c.connect(n, prepare_threshold=None, **({"options": "-c synod.strong_reads=on"} if n else {}))
        return self.c.connect(n, timeout=timeout)

    def run(self, session, sql):
        with session.cursor() as cursor:
            cursor.execute(sql)
            return cursor.fetchall() if cursor.description else ()

    def sql(self, *statements, n=0, timeout=60):
        with contextlib.closing(self.connect(n, timeout)) as session:
            return [self.run(session, it) for it in statements][-1]

    def ask(self, *statements, **how):
        """The rows, or the error as text."""
        try:
            return self.sql(*statements, **how)
        except ERRORS as error:
            return f"{code(error)}: {one_line(error, 200)}"


class Payments:
    """Clients that pay, and sometimes add many rows in the same transaction."""

    def __init__(self, rig, clients=8, bulk=300, pause=0.01):
        self.rig, self.bulk, self.pause, self.is_on, self.is_held = rig, bulk, pause, True, False
        self.numbers, self.told, self.errors, self.texts = itertools.count(1), {}, collections.Counter(), {}
        self.last_ok, self.count, self.gap, self.wrong = time.monotonic(), 0, 0, []
        rig.sql(
            "CREATE TABLE account (id INT PRIMARY KEY, balance BIGINT)",
            "CREATE TABLE payment (id BIGINT PRIMARY KEY, a INT, b INT, amount INT, items INT)",
            "CREATE TABLE item (id BIGINT PRIMARY KEY, body VARCHAR(400))",
            "INSERT INTO account VALUES " + ",".join(f"({n}, 0)" for n in range(2000)),
            *(() if rig.engine == "rowstore" else ["CREATE INDEX by_payer ON payment (a)"]),
        )
        self.threads = [threading.Thread(target=self.client, daemon=True) for _ in range(clients)]
        self.threads += [threading.Thread(target=self.reader, args=(n,), daemon=True) for n in rig.c.members]
        self.newest = 0
        for thread in self.threads:
            thread.start()

    def note(self, step, error):
        self.errors[step, code(error)] += 1
        self.texts[step, code(error)] = one_line(error, 160)

    def reader(self, n):
        while self.is_on:
            try:
                with contextlib.closing(self.rig.connect(n)) as session:
                    is_strong = (
                        self.rig.engine != "rowstore" or self.rig.run(session, "SELECT synod_role()")[0][0] == "primary"
                    )
                    for _ in range(30):
                        if (newest := is_strong and self.newest) and not self.rig.run(
                            session, f"SELECT id FROM payment WHERE id = {newest}"
                        ):
                            self.wrong.append(f"member {n} did not show payment {newest}")
                        rows = self.rig.run(session, "SELECT balance FROM account")
                        if len(rows) != 2000 or sum(it[0] for it in rows):
                            self.wrong.append(
                                f"member {n} showed {len(rows)} accounts with {sum(it[0] for it in rows)}"
                            )
                        time.sleep(0.1)
            except ERRORS as error:
                self.note("read", error)
                time.sleep(0.3)

    def client(self):
        while self.is_on:
            try:
                with contextlib.closing(self.rig.connect()) as session:
                    while self.is_on and self.pay(session) and random.random() > 0.005:
                        time.sleep(self.pause)
            except ERRORS as error:
                self.note("login", error)
                time.sleep(0.2)

    def pay(self, session):
        number, (a, b) = next(self.numbers), sorted(random.sample(range(random.choice((20, 2000))), 2))
        items, amount = self.bulk * (random.random() < 0.02), random.randint(1, 99)
        step, name = "id", None
        try:
            name = self.rig.run(session, "SELECT synod_txn_id()")[0][0]
            step = "write"
            self.rig.run(session, "BEGIN")
            if items:
                rows = ",".join(f"({number * 100000 + n}, '{os.urandom(100).hex()}')" for n in range(items))
                self.rig.run(session, "INSERT INTO item VALUES " + rows)
            self.rig.run(session, f"INSERT INTO payment VALUES ({number}, {a}, {b}, {amount}, {items})")
            self.rig.run(session, f"UPDATE account SET balance = balance - {amount} WHERE id = {a}")
            self.rig.run(session, f"UPDATE account SET balance = balance + {amount} WHERE id = {b}")
            step, self.told[number] = "commit", ("doubt", name, "no answer")
            self.rig.run(session, "COMMIT")
        except ERRORS as error:
            self.note(step, error)
            is_no = step != "commit" or code(error) not in ("lost", 1180, "57P01", "57P02")
            self.told[number] = ("no" if is_no else "doubt", name, code(error))
            time.sleep(0.1)
            return False
        self.told[number], self.newest, now = ("ok", name, None), number, time.monotonic()
        self.gap, self.last_ok, self.count = max(self.gap, now - self.last_ok), now, self.count + 1
        return True

    def goes_on(self, seconds):
        before = self.count
        return wait(lambda: self.count > before + 5, seconds)

    def stop(self):
        self.is_on = False
        for thread in self.threads:
            thread.join(5)

    def check(self):
        """What contradicts the record."""
        wrong, told, rig = list(self.wrong[:3]), dict(self.told), self.rig
        for n in rig.c.members:
            with contextlib.closing(rig.connect(n, 60)) as session:
                rig.run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ" if rig.is_postgres else "BEGIN")
                paid = {it[0]: it[1:] for it in rig.run(session, "SELECT id, a, b, amount, items FROM payment")}
                balances = dict(rig.run(session, "SELECT id, balance FROM account"))
                items = rig.run(session, "SELECT COUNT(*) FROM item")[0][0]
                if rig.engine != "rowstore":
                    rig.run(session, "SET enable_seqscan = off" if rig.is_postgres else "DO 0")
                    if (found := rig.run(session, "SELECT COUNT(a) FROM payment WHERE a >= 0")[0][0]) != len(paid):
                        wrong.append(f"member {n} has {found} payments by index, and {len(paid)} without")
                rig.run(session, "COMMIT")
                for a, b, amount, count in paid.values():
                    balances[a], balances[b], items = balances[a] + amount, balances[b] - amount, items - count
                if any(balances.values()) or items:
                    wrong.append(f"member {n} has a part of a payment")
                for number, (answer, name, error) in told.items():
                    if answer != "doubt" and (answer == "ok") != (number in paid):
                        wrong.append(f"payment {number} got {error or 'OK'}, and member {n} has it: {number in paid}")
                    if name and error != "no answer" and (answer == "doubt" or random.random() < 100 / len(told)):
                        outcome = rig.run(session, f"SELECT synod_txn_status('{name}')")[0][0]
                        there = rig.run(session, f"SELECT id FROM payment WHERE id = {number}")
                        if outcome != ("committed" if there else "aborted"):
                            wrong.append(
                                f"payment {number} ({name}, {error}) reads {outcome} on {n}, which has it: {bool(there)}"
                            )
        return wrong[:8]


def kill_or_cut_power(rig, fault, before_a_cut):
    """After a pause, strikes all members as the number `fault` says: by a power cut, a torn one, or a kill of the stores."""
    time.sleep(random.uniform(2, 5))
    if fault % 3 == 2:
        for member in rig.c.members:
            rig.send(member, signal.SIGKILL, "store")
    else:
        before_a_cut(fault)
        rig.cut_power(rig.c.members, torn=fault % 3 == 1)
        for member in rig.c.members:
            rig.boot(member)
