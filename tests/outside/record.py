"""The clients. Each records what it sends and gets, with the times of both, and judges nothing."""

import collections
import contextlib
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import zlib
from pathlib import Path

import workload
from dialects import DIALECTS
from machines import HERE
from service import is_lost
from sessions import ERRORS, FAILURES, code
from workload import KEYS, WRITES_A_WINDOW

ROUTER = 0  # the router stands for member 0
READER_PORT = 10  # above the router's first
now = time.monotonic


def background(job, *arguments):
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


class History:
    def __init__(self, path):
        self.file = open(path, "w")  # noqa: SIM115 It stays open for the whole run.
        self.lock = threading.Lock()

    def emit(self, **event):
        line = json.dumps({"t1": now(), **event}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")


class Clients:
    def __init__(self, cluster, options):
        self.cluster, self.emit, self.mariadb = cluster, cluster.emit, cluster.mariadb
        self.engine, self.dialect = options.engine, DIALECTS[options.engine](cluster, self.connect)
        self.shapes = [shape for shape in workload.shapes(self.engine) if shape not in options.without]
        self.without, self.running, self.threads = options.without, True, []
        self.ops, self.op, self.last, self.acknowledged = itertools.count(1), 0, (0, 0), 0
        self.keys = (options.seconds + 400) * 600 // WRITES_A_WINDOW * KEYS
        self.writers, self.in_flight, self.doubts, self.schema_pause = {}, None, [], 0.7
        self.questions, self.witnesses, self.core = {}, {}, random.sample(sorted(os.sched_getaffinity(0)), 1)
        self.streamed = 0  # the binlog reader's position
        self.gatekeeper, self.tails, self.on_replacement = 0, {}, lambda old, new: None
        self.dialect.found()
        session = self.connect_patiently(timeout=120)
        for sql in [*workload.tables(self.engine), *workload.others(self.engine, self.keys)]:
            session.query(sql)

    def connect(self, at=ROUTER, offset=0, **how):
        return self.dialect.Session(at, self.cluster.port + offset, self.emit, **how)

    def connect_patiently(self, at=ROUTER, **how):
        return self.connect(at, **{"timeout": 60, "is_patient": True, **how})

    def member_of(self, session):
        """The member to which the router has led a session. Only MariaDB's verdicts need it."""
        return self.mariadb and session.value("SELECT @@port") - self.cluster.port

    def start(self):
        for at in self.cluster.members:
            self.join(at)
        self.keep_up(ROUTER, [(self.write, 0.01)] * 5 + [(self.reader("default"), 0.02)])
        self.keep_up(ROUTER, [(self.reader("reader port"), 0.04)] * ("reader port" not in self.without), READER_PORT)
        self.keep_up(ROUTER, [(self.kill, 0.3)] * ("kill" not in self.without))
        self.keep_up(ROUTER, [(lambda session: self.write(session, "large"), 3)] * ("large" not in self.without))
        self.keep_up(ROUTER, [(self.hold_the_gate, 0.01)])
        self.keep_up(ROUTER, [(self.retry, 0.2)] * ("retry" not in self.without))
        self.keep_up(ROUTER, [(lambda it: self.write(it, "kill inside"), 0.3)] * ("kill inside" not in self.without))
        self.threads += [
            background(job) for job in [self.watch] + [self.change_schema] * ("schema" not in self.without)
        ]
        background(self.feel_the_load)
        if self.mariadb:
            background(self.read_binlog)

    def join(self, at):
        if self.cluster.members[at].has_store:
            self.visit(at)
        self.follow(at)

    def visit(self, at):
        self.questions[at], self.witnesses[at] = collections.deque(maxlen=50), collections.deque(maxlen=1)
        self.keep_up(
            at,
            [(self.write, 0.03), (self.ask, 0.04), (self.witness, 0.01)]
            + [
                (self.reader(mode), 0.012 * len(self.cluster.members))
                for mode in ("default", "strong", "local", "minimum")
            ],
        )

    def follow(self, at):
        tail = Path(__file__).with_name("tail.py")
        command = [sys.executable, tail, self.cluster.binary, self.cluster.dir, str(at), self.cluster.out]
        self.tails[at] = subprocess.Popen(command, start_new_session=True)

    def leave(self, at):
        """The log of a former member is none of the cluster's."""
        os.killpg(self.tails.pop(at).pid, signal.SIGKILL)

    def stop(self):
        self.running = False
        for thread in self.threads:
            thread.join()

    def keep_up(self, at, jobs, offset=0):
        self.threads += [background(self.repeat, at, step, pause, offset) for step, pause in jobs]

    def repeat(self, at, step, pause, offset):
        """Repeats a step on one session, and opens another whenever that one breaks."""
        session = None
        os.sched_setaffinity(0, self.core)  # Python's threads get on better on one core
        while self.running and (at == ROUTER or at in self.cluster.members):
            t0 = now()
            try:
                if not session:
                    session = self.connect(at, offset)
                    session.role = session.value("SELECT synod_role()")
                    self.emit(e="session", at=at, role=session.role)
                step(session)
            except FAILURES as error:
                self.failed(at, t0, error, shape=step.__name__)
                try:
                    session.role, session.query("ROLLBACK")
                except AttributeError:
                    session = None
                except FAILURES as failure:
                    if not is_lost(code(error)):
                        self.failed(at, t0, failure, shape="rollback")
                    session = None
            time.sleep(random.uniform(0, 2 * pause) if session else 0.03)

    def failed(self, at, t0, error, **more):
        self.emit(e="error", at=at, t0=t0, code=code(error), text=str(error)[:200], **more)

    # Writes.

    def write(self, session, shape=None, before_commit=lambda: None):
        shape, txn = shape or random.choice(self.shapes), None
        if not session.ready:
            for sql in self.dialect.before_writes:
                session.query(sql)
            session.ready = True
        if session.role == "primary":
            txn = self.in_flight = session.value("SELECT synod_txn_id()")
            if not shape.startswith("large"):
                self.writers[session.at] = session.id
        else:
            shape = random.choice(["one statement", "one request", "one by one"])
            time.sleep(0.1)
        op = self.op = next(self.ops)
        window = min(op // WRITES_A_WINDOW, self.keys // KEYS - 1)
        keys = random.sample(range(window * KEYS, (window + 1) * KEYS), 2)
        statements = workload.transaction(shape, op, keys, self.engine, self.gatekeeper)
        commits = statements[-1] != "ROLLBACK"
        apart = (
            shape in ("one by one", "read first", "rolled back", "ignores errors", "largest", "sequence", "kill inside")
            or shape in ("savepoints", "call inside", "release", "retry")
            and op % 2
        )
        answers = []
        w = dict(op=op, keys=keys, txn=txn, role=session.role, shape=shape, result="not sent", pos=None, t0=now())
        try:
            for n, sql in enumerate(statements[:-1] if apart else []):
                if shape == "read first" and n == 1:
                    old = session.value(f"SELECT v FROM lists WHERE k = {keys[0]}")
                    sql = f"UPDATE lists SET v = '{old}{op},' WHERE k = {keys[0]}"
                try:
                    answers += session.answers(sql)
                except ERRORS as error:
                    if shape != "ignores errors" or is_lost(code(error)):
                        raise
                    w["ignored"] = code(error)
                    self.failed(session.at, w["t0"], error, shape=shape)
            before_commit()
            w.update(result="no answer" if commits else "not sent", sent=now())
            request = statements[-1:] if apart else statements
            for n, answer in enumerate(
                session.answers("; ".join(request + ["SELECT synod_last_commit()"] * (shape == "then a read"))), 1
            ):
                answers.append(answer)
                if n == len(request) and commits:
                    w.update(result="ok", t1=now())
                    self.acknowledged = max(self.acknowledged, w["t0"])
            if w["result"] == "ok" and shape != "release":
                w["pos"] = (
                    answers.pop()[0][0] if shape == "then a read" else session.value("SELECT synod_last_commit()")
                )
                self.last = (w["pos"], window)
        except FAILURES as error:
            if w["result"] != "ok" or shape == "then a read":
                w.update(code=code(error), text=str(error)[:200])
            elif not is_lost(code(error)):
                self.failed(session.at, w["t0"], error, shape="position")
            if w["result"] == "no answer" and not is_lost(code(error)):
                w["result"] = "error"
            if is_lost(code(error)):
                raise
            if shape == "retry" and code(error) in (1205, 1969):
                w["then"] = random.choice(self.dialect.sequels)
                try:
                    session.query(w["then"])
                except FAILURES as failure:
                    self.failed(session.at, w["t0"], failure, shape="sequel")
                for sql in self.dialect.after_a_retry:
                    session.query(sql)
            session.query("ROLLBACK")
        finally:
            self.emit(e="write", at=session.at, session=session.id, sql=statements if txn else [], answers=answers, **w)
            if txn and (w["result"] != "ok" or op % 50 == 0 or shape == "call retries"):
                self.doubts.append(txn)
                for queue in random.choices(list(self.questions.values()), k=2):
                    queue.append(txn)

    def hold_the_gate(self, session):
        self.gatekeeper = session.id
        session.query("BEGIN"), session.query(workload.GATE), time.sleep(0.5), session.query("ROLLBACK")

    def retry(self, session):
        """Runs into the locked gate, and then starts again on the same session, with no ROLLBACK between."""
        for sql in self.dialect.before_a_retry:
            session.query(sql)
        try:
            self.write(session, "retry")
        except FAILURES:
            session.drop()  # It may have been left without autocommit.
            raise

    def write_once(self, at, shape, before_commit=lambda: None):
        with contextlib.suppress(*FAILURES):
            session = self.connect(at, timeout=60)
            session.role = session.value("SELECT synod_role()")
            self.write(session, shape, before_commit)

    def kill(self, session):
        if ROUTER in self.writers:
            sql = random.choice([self.dialect.cancel, self.dialect.cancel, self.dialect.terminate])
            victim, t0 = self.writers[ROUTER], now()
            try:
                session.query(sql.format(victim))
            finally:
                self.emit(e="kill", victim=victim, t0=t0)

    # Reads.

    def reader(self, mode):
        def read(session):
            if not session.ready and mode not in ("default", "reader port"):
                self.dialect.choose_reads(session, mode)
                session.ready = True
            (minimum, window), probes = self.last, random.choice(workload.probes(self.engine))
            minimum = minimum + random.choice([0, 0, 20, 200]) if mode == "minimum" else 0
            first = KEYS * min(window if random.random() < 0.7 else self.op // WRITES_A_WINDOW, self.keys // KEYS - 1)
            lists = "SELECT k, v FROM lists WHERE k BETWEEN {} AND {}".format
            exact, t0 = random.random() < self.dialect.share_of_snapshots, now()
            if minimum:
                session.query(self.dialect.minimum.format(minimum))
            if exact:
                begin, position = self.dialect.begin_snapshot, self.dialect.snapshot_position
                pos, one, *found, two = session.results(
                    "; ".join(
                        [begin, position, lists(first, first + 1), *probes, lists(first + 2, first + 3), "COMMIT"]
                    )
                )
            else:
                (pos, one), two, found = self.dialect.read_with_a_bound(session, lists(first, first + 3)), [], []
            self.emit(
                e="read",
                at=session.at,
                t0=t0,
                pos=pos[0][0],
                exact=exact,
                min=minimum,
                role=session.role,
                mode=mode,
                strong=mode == "reader port" or self.dialect.is_strong(session, mode),
                lists=[[k, v.count(","), zlib.crc32(v.encode())] for k, v in one + two],
                probes=dict(zip(probes, found)),
            )
            if mode == "default" and (role := session.value("SELECT synod_role()")) != (
                session.role if session.at else "primary"
            ):
                time.sleep(1)  # a request that had arrived may still be answered; a later one must not
                self.emit(
                    e="new role", at=session.at, was=session.role, role=role, then=session.value("SELECT synod_role()")
                )
                session.role = role

        return read

    def look_up(self, session, txn, **more):
        t0 = now()
        self.emit(
            e="lookup", at=session.at, txn=txn, t0=t0, status=session.value(f"SELECT synod_txn_status('{txn}')"), **more
        )

    def ask(self, session):
        if random.random() < 0.03 and self.in_flight:
            self.look_up(session, self.in_flight, races=True)
        elif self.questions[session.at]:
            self.look_up(session, self.questions[session.at].popleft())

    # Schema changes.

    def change_schema(self):
        """One after another. One that does not say OK is settled, and tried again if it left nothing."""
        for sql, adds, removes, witness in workload.schema_changes(self.engine):
            change = dict(took=False)
            while not change["took"] and self.running:
                time.sleep(self.schema_pause)
                change = dict(
                    sql=sql, adds=adds, removes=removes, txn=None, took=False, result="no answer", status=None
                )
                try:
                    session = self.connect(timeout=60)
                    change.update(at=self.member_of(session))
                    change.update(txn=session.value("SELECT synod_txn_id()"), t0=now())
                    session.query(sql)
                    change.update(result="ok", took=True, t1=now())
                    for queue in list(self.witnesses.values()) if witness else ():
                        queue.append(witness)
                except FAILURES as error:
                    change.update(
                        code=code(error),
                        text=str(error)[:200],
                        t1=now(),
                        result="no answer" if is_lost(code(error)) else "error",
                    )
                while change["txn"] and change["status"] in (None, "pending") and now() < change["t1"] + 200:
                    t0 = now()
                    try:
                        session = self.connect()
                        status = session.value(f"SELECT synod_txn_status('{change['txn']}')")
                        if change["result"] != "ok":
                            found = set(workload.objects(session.query, self.engine))
                            change["took"] = bool(found & set(adds) or set(removes) - found)
                            change["spoiled"] = self.dialect.is_half_dropped(session, sql)
                        change["status"] = status
                    except FAILURES as error:
                        self.failed(ROUTER, t0, error, shape="settling")
                        time.sleep(0.1)
                if change["txn"]:
                    self.emit(e="schema", **change)
            if not self.running:
                return

    def witness(self, session):
        """A strong read of an object, straight after the change that made it was acknowledged."""
        if self.witnesses[session.at]:
            sql, error = self.witnesses[session.at].pop(), None
            try:
                self.dialect.read_strongly(session, sql)
            except ERRORS as failure:
                if code(failure) not in (1054, 1146, 1305):
                    raise
                error = str(failure)
            self.emit(e="witness", at=session.at, sql=sql, error=error)

    # The binlog, the status and the machine.

    def read_binlog(self):
        """A stock reader, which resumes by GTID."""
        last = None
        while True:
            with contextlib.suppress(*FAILURES), open(f"{self.cluster.out}/binlog-reader.out", "a") as errors:
                file = self.connect(offset=20).query("SHOW BINARY LOGS")[0 if last else -1][0]
                process = subprocess.Popen(
                    f"mariadb-binlog -R -h {HERE} -P {self.cluster.port + 20} -utest -ptest --stop-never --base64-output=decode-rows "
                    + f"--start-position={last} " * bool(last)
                    + f"{file} | grep -a --line-buffered GTID",
                    shell=True,
                    stdout=subprocess.PIPE,
                    stderr=errors,
                    text=True,
                    errors="replace",
                )
                for line in process.stdout:
                    if found := re.search(r"\tGTID (\d+-(\d+)-(\d+))", line):
                        last, self.streamed = found[1], int(found[3])
                        self.emit(e="gtid", epoch=int(found[2]) - 10**9, pos=int(found[3]))
            time.sleep(1)

    def wait_for_the_binlog(self):
        """The reader must reach the last commit that a client has heard of."""
        due, end = self.last[0], now() + 60
        while self.streamed < due and now() < end:
            time.sleep(0.1)
        self.emit(e="streamed", pos=self.streamed, due=due)

    def watch(self):
        while self.running:
            t0, status = now(), self.cluster.status()
            self.emit(
                e="status",
                t0=t0,
                **{key: status.get(key) for key in ("health", "primary", "differences", "disputes", "advice")},
            )
            time.sleep(max(0, t0 + 1 - now()))

    def feel_the_load(self):
        """How idle our cores are, and how long a sync takes. A time limit is judged only if the machine had room."""
        cores = {f"cpu{n}" for n in os.sched_getaffinity(0)}
        file = os.open(f"{self.cluster.out}/data/probe", os.O_CREAT | os.O_WRONLY)
        while self.running:
            lines = map(str.split, Path("/proc/stat").read_text().splitlines())
            ticks, t0 = [list(map(int, line[1:9])) for line in lines if line[0] in cores], now()
            os.pwrite(file, b"x", 0), os.fdatasync(file)
            self.emit(
                e="machine",
                t0=t0,
                idle=sum(t[3] + t[4] for t in ticks),
                all=sum(map(sum, ticks)),
                load=os.getloadavg()[0],
            )
            time.sleep(0.2)

    # The end.

    def state(self, session):
        return dict(
            lists=dict(self.dialect.read_strongly(session, "SELECT k, v FROM lists WHERE v <> ''")),
            probes={sql: session.query(sql) for sql in workload.final_probes(self.engine)},
        )

    def finish(self, at):
        """Once the cluster is idle: a member's rows, and its verdict on every doubtful transaction."""
        try:
            session = self.connect_patiently(at)
            state = self.state(session)
            tables = self.dialect.tables(session)
            self.emit(
                e="final",
                at=at,
                **state,
                objects=workload.objects(session.query, self.engine),
                failures=[op for (op,) in session.query("SELECT op FROM failures")]
                if self.engine != "rowstore"
                else [],
                tables={
                    table: self.dialect.digest(session, table)
                    for table in tables
                    if table.startswith("test") or zlib.crc32(table.encode()) % 8 == 0
                },
                diverged=[
                    name
                    for part in ("log", "store")
                    for name in os.listdir(f"{self.cluster.members[at].dir}/{part}")
                    if "diverged" in name
                ],
            )
            for first in range(0, len(self.doubts), 100):
                some, t0 = self.doubts[first : first + 100], now()
                for txn, (status,) in zip(
                    some, session.query("; ".join(f"SELECT synod_txn_status('{txn}')" for txn in some))
                ):
                    self.emit(e="lookup", at=at, txn=txn, t0=t0, status=status, final=True)
        except FAILURES as error:
            self.emit(e="unwell", text=f"member {at} does not serve at the end: {error}")
