"""A second set of clients, which read, lock and write the same few rows in many ways. They record, and judge nothing.

They prepare statements, pay by functions, decline payments, keep snapshots open, and give up early. Their SQL is in
contended.py. They run in processes of their own, so that they do not slow the clients whose gaps are timed.
"""

import collections
import contextlib
import http.client
import itertools
import json
import multiprocessing
import random
import re
import time
from pathlib import Path

from contended import ALONE, DATABASE, FULL, HOT, PLAIN, UPKEEP, WINDOW, final_columns, schema, writes
from dialects import DIALECTS
from faults import together
from record import READER_PORT, ROUTER, History, background, now
from service import CLOSED, is_lost
from sessions import ERRORS, FAILURES, code

PROCESSES, SHARE_OF_KILLS = 2, 0.1
UPKEEP_PAUSE = 4  # mean seconds between schema changes
HEALTH_PORT = 40  # above a member's port for SQL
# Seat 0 is the router, and each other is a member with a store, or whoever has replaced it.
Plan = collections.namedtuple("Plan", "seat offset mode share_of_writes think timeout", defaults=[0.06, 12])


def plans(stores):
    yield from [Plan(0, 0, "default", 0.9)] * 9
    yield from (Plan(0, READER_PORT, "default", 0, think) for think in (0.06, 0.06, 0.3))
    yield from (Plan(0, 0, "hasty", 0.6), Plan(0, READER_PORT, "hasty", 0))  # with deadlines of milliseconds
    for seat, mode in itertools.product(range(1, stores + 1), ("default", "strong", "local")):
        yield Plan(seat, 0, mode, 0)
        yield from [Plan(seat, 0, mode, 0.5, think=1)] * 3  # idle when the fault comes, often in a transaction
        yield Plan(seat, 0, mode, 0.5, think=0.15, timeout=0.3)  # gives up, and tries another way


class Declined(Exception):
    """The client gives its transaction up."""


class Client:
    """One session at a time. `think` is its mean pause, also inside transactions."""

    def __init__(self, shared, plan):
        self.shared, self.at = shared, ROUTER
        self.seat, self.offset, self.mode, self.share_of_writes, self.think, self.timeout = plan
        self.engine, self.s = shared.engine, None
        self.P, self.M, self.R = (self.engine == it for it in ("postgres", "mariadb", "rowstore"))

    def connect(self):
        s = DIALECTS[self.engine].Session(
            self.at, self.shared.port + self.offset, self.shared.emit, self.timeout, DATABASE
        )
        if self.P and self.mode == "strong":
            s.drop(), s.open(options="-c synod.strong_reads=on", **s.login)
        s.role = s.value("SELECT synod_role()")
        if self.M:
            s.query("SET innodb_snapshot_isolation = ON" + ", wsrep_sync_wait = 0" * (self.mode == "local"))
        if self.R and self.mode in ("strong", "local"):
            s.query(f"SET synod_read = '{'latest' if self.mode == 'strong' else 'local'}'")
        s.epoch = None
        if s.role == "primary":
            s.epoch = int(s.value("SELECT synod_txn_id()").split("-")[0])
            s.query("BEGIN"), s.query("ROLLBACK")
        self.shared.victims.append((s.id, self.at or s.epoch))
        if self.mode == "hasty":
            ms = random.choice([1, 2, 5, 20])
            s.query(
                f"SET statement_timeout = {ms}"
                if self.P
                else f"SET max_statement_time = {ms / 4000}"
                if self.M
                else f"SET max_execution_time = {ms}"
            )
        by_default = self.M or s.role == "primary" or not self.at
        s.strong = (
            self.mode == "strong" or self.mode in ("default", "hasty") and by_default or self.P and s.role == "primary"
        )
        self.shared.emit(e="login", at=self.at, offset=self.offset, role=s.role)
        return s

    def run(self):
        while not self.shared.over.value:
            if self.at != (at := self.shared.seats[self.seat]):
                self.at, self.s = at, None
            self.t = t = dict(
                e="txn", at=self.at, offset=self.offset, shape="connect", obs=[], keys=[], result="not sent", t0=now()
            )
            t["mode"] = self.mode
            try:
                self.s = self.s or self.connect()
                t.update(role=self.s.role, epoch=self.s.epoch, strong=self.s.strong, t0=now())
                may_write = random.random() < self.share_of_writes * (1 if self.s.role == "primary" else 0.05)
                t["shape"], self.begun = random.choice(self.WRITES if may_write else self.READS), None
                self.is_prepared = t["prepared"] = random.random() < 0.25
                getattr(self, t["shape"])()
            except (*FAILURES, Declined) as error:
                if not isinstance(error, Declined):
                    t.update(code=code(error), text=str(error)[:240], failed=now())
                    if hasattr(error, "is_of_a_preparation") and t["result"] != "ok":
                        t.update(result="not sent", unprepared=True)
                    elif t["result"] == "no answer" and not is_lost(t["code"]):
                        t["result"] = "error"
                try:
                    if is_lost(t.get("code", 0)) or t.get("way") == "handler":
                        raise OSError
                    self.s.query("ROLLBACK" + "; SET autocommit = 1" * (not self.P))
                except (AttributeError, *FAILURES) as failure:
                    if isinstance(failure, ERRORS) and not is_lost(code(failure)):
                        about = dict(at=self.at, t0=t["t0"], mode=self.mode, shape="rollback")
                        self.shared.emit(e="error", code=code(failure), text=str(failure)[:200], **about)
                    with contextlib.suppress(Exception):
                        self.s.drop()
                    self.s = None
            except (AssertionError, IndexError, TypeError, ValueError) as error:
                t.update(code=0, text=repr(error), failed=now())
                if self.s:
                    self.s.drop()
                self.s = None
            if t["shape"] != "connect" or t.get("code") not in CLOSED:
                self.shared.emit(**t)
            if t.get("txn") and t["keys"] and (t["result"] != "ok" or random.random() < 0.02):
                self.shared.doubts.append(t["txn"])
            time.sleep(random.expovariate(1 / self.think) if self.s else max(0.05, self.think / 2))

    # Pieces.

    def ask(self, sql):
        self.t["sql"] = sql[:120]
        return self.s.prepared(sql) if self.is_prepared else list(self.s.answers(sql))[-1]

    def dawdle(self):
        if random.random() < 0.3:
            time.sleep(random.expovariate(1 / self.think))

    def pick(self, count, hot=None):
        hot = random.random() < 0.35 if hot is None else hot
        window = max(0, int((now() - self.shared.start.value - random.choice([0, 0, 0, 0, 1, WINDOW])) / WINDOW))
        first = 100 + min(4 * window, self.shared.keys - 4)
        keys = random.sample(HOT if hot else range(first, first + 4), count)
        return keys if random.random() < 0.03 else sorted(keys)

    def saw(self, k, how, t0, group=None, **what):
        """`t0` is when the statement, or the first one of its snapshot, was sent. One `group` is one snapshot."""
        self.t["obs"].append(dict(k=k, how=how, t0=t0, t1=now(), tb=self.begun or t0, g=group, **what))
        if "s" in what:
            self.shared.sums[k] = what["s"]

    def look(self, k, t0=None, group=None, lock="", own=0):
        ways = (
            dict(hot="SELECT s FROM h WHERE k = {0}")
            if k in HOT
            else {"key": PLAIN["key"]}
            if lock
            else PLAIN
            if self.R
            else PLAIN | FULL
        )
        how, t0 = random.choice(list(ways)), t0 or now()
        s = self.ask(ways[how].format(k) + lock)[0][0] - own
        self.saw(k, how + lock, t0, group, s=s, **({"locked": True} if lock else {}))
        return s

    def begin(self, level=None, snapshot=False):
        self.begun = now()
        if self.P:
            return self.s.query("BEGIN" + f" ISOLATION LEVEL {level}" * bool(level))
        if self.M and level and level != "REPEATABLE READ":
            self.s.query(f"SET TRANSACTION ISOLATION LEVEL {level}")
            return self.s.query("BEGIN")
        ways = ["BEGIN", "START TRANSACTION", "SET autocommit = 0"] + [
            "START TRANSACTION READ ONLY",
            "START TRANSACTION WITH CONSISTENT SNAPSHOT",
        ] * snapshot
        self.t["begin"] = random.choice(ways)
        self.s.query(self.t["begin"])

    def end(self, sql="COMMIT"):
        self.s.query(sql)
        if "autocommit" in self.t.get("begin", ""):
            self.s.query("SET autocommit = 1")

    def open(self, keys):
        op = self.t["op"] = next(self.shared.ops)
        self.t["keys"] = keys
        if self.s.role == "primary":
            if keys[0] in HOT or random.random() < 0.6:
                self.t["txn"] = self.s.value("SELECT synod_txn_id()")
            self.shared.in_flight = keys[0], op, self.t.get("txn"), self.s.id, self.s.epoch
        return op

    def commit(self, sql="COMMIT", send=None):
        t = self.t
        t.update(result="no answer", sent=now())
        answer = send(sql) if send else list(self.s.answers(sql))
        t.update(result="ok", acked=now())
        if answer == 0:
            t["result"] = "declined"
            return answer
        t["pos"] = self.shared.last = self.s.value("SELECT synod_last_commit()")
        if "autocommit" in t.get("begin", ""):
            self.s.query("SET autocommit = 1")
        return answer

    def write(self, statements):
        for sql in statements:
            if (count := self.ask(sql)) != 1:
                self.t["miscount"] = [sql, count]
                raise Declined

    def all_writes(self, keys, op):
        return [sql for k in keys for sql in writes(k, op, k in HOT)]

    # Reads.

    READS = (
        ["one"] * 4
        + ["indirect"] * 3
        + ["several", "snapshot", "snapshot", "read_committed", "minimum", "lookup", "role", "kill"]
    )

    def one(self):
        self.look(*self.pick(1))

    def indirect(self):
        if self.R:
            return self.one()
        (k,), how, t0 = self.pick(1, False), random.choice(list(ALONE[self.engine])), now()
        if how == "temporary" and self.s.role != "primary":
            return
        self.t["way"] = how
        try:
            for sql in ALONE[self.engine][how]:
                self.t["sql"] = sql[:120]
                rows = self.s.query(sql.format(k, random.getrandbits(30)))
            s = int(rows[0][-1])
        except ERRORS as error:
            if code(error) != 1644:
                raise
            s = int(re.search(r"<(\d+)>", str(error))[1])
        self.saw(k, how, t0, s=s)

    def several(self):
        keys, t0 = self.pick(3), now()
        table = "h" if keys[0] in HOT else random.choice(["r", "tok"])
        rows = self.ask(f"SELECT k, s, synod_position() FROM {table} WHERE k IN ({keys[0]}, {keys[1]}, {keys[2]})")
        for k, s, _ in rows:
            self.saw(k, "several", t0, 0, s=s)
        assert len(self.t["obs"]) == 3
        self.t.update(at_pos=rows[-1][2], pos_t0=t0, pos_t1=now())

    def snapshot(self):
        self.begin("REPEATABLE READ", True), self.dawdle()
        t0 = self.begun if "CONSISTENT" in self.t.get("begin", "") else now()
        keys = self.pick(2, False) + self.pick(2)
        for k in random.sample(keys, 4):
            self.look(k, t0, 0)
            if random.random() < 0.3:
                self.dawdle()
        self.t.update(at_pos=self.ask("SELECT synod_position() FROM h WHERE k = 1")[0][0], pos_t0=t0, pos_t1=now())
        self.end()

    def read_committed(self):
        if self.R:
            return self.snapshot()
        self.begin("READ COMMITTED")
        for _ in range(3):
            self.look(*self.pick(1)), self.dawdle()
        self.end()

    def minimum(self):
        least = self.shared.last + random.choice([0, 0, 3, 30])
        if self.P and self.is_prepared:
            (k,), t0 = self.pick(1, False), now()
            _, [[s]] = self.s.pipelined([f"SELECT synod_wait({least}, 300)", PLAIN["key"].format(k)])
            self.t["min"] = least
            return self.saw(k, "pipeline", t0, s=s)
        self.s.query(
            f"SET synod_min_position = {least}, synod_wait_ms = 300" if self.R else f"SELECT synod_wait({least}, 300)"
        )
        self.t["min"] = least
        try:
            random.choice([self.one, self.indirect, self.several])()
        finally:
            if self.R:
                self.s.query("SET synod_min_position = 0, synod_wait_ms = 5000")

    def lookup(self):
        races = random.random() < 0.02
        txn = self.shared.in_flight[2] if races else self.shared.doubts and random.choice(self.shared.doubts)
        if txn:
            t0 = now()
            self.shared.emit(
                e="outcome",
                at=self.at,
                txn=txn,
                t0=t0,
                races=races,
                status=self.s.value(f"SELECT synod_txn_status('{txn}')"),
            )

    def role(self):
        self.t["role_now"] = self.s.value("SELECT synod_role()")

    # Writes and locks.

    WRITES = (
        ["one_request"] * 5
        + ["guarded"] * 3
        + [
            "one_by_one",
            "lock_and_set",
            "read_and_set",
            "lock_other",
            "write_and_read",
            "compare_and_set",
            "duplicate",
            "savepoint",
            "rolled_back",
            "call",
            "lock_only",
            "upsert",
            "special",
            "special",
            "declined",
        ]
    )

    def one_request(self):
        keys = self.pick(random.choice([1, 2]))
        statements = self.all_writes(keys, self.open(keys))
        bare = self.P and random.random() < 0.3
        counts = self.commit("; ".join(statements if bare else ["BEGIN", *statements, "COMMIT"]))
        if (counts if bare else counts[1:-1]) != [1] * len(statements):
            self.t["miscount"] = counts

    def guarded(self):
        """One statement on a hot row. "0 rows" is a read too."""
        (k,), sign = self.pick(1, True), random.choice([">=", ">=", "<="])
        op = self.open([k])
        bound = self.shared.sums[k] + random.choice([0, 0, 1, 3 * op])
        self.t.update(guard=[sign, bound], bare=True)
        if not self.commit(f"UPDATE h SET s = s + {op} WHERE k = {k} AND s {sign} {bound}", self.ask):
            self.saw(k, "0 rows", self.t["sent"], **{"below" if sign == ">=" else "above": bound})

    def one_by_one(self):
        keys = self.pick(2)
        op = self.open(keys)
        (
            self.begin(random.choice([None, "READ COMMITTED", "SERIALIZABLE"])),
            self.write(self.all_writes(keys, op)),
            self.commit(),
        )

    def set_to(self, k, op, s):
        first = (
            f"UPDATE h SET s = {s + op} WHERE k = {k}"
            if k in HOT
            else f"UPDATE r SET s = {s + op}, v = CONCAT(v, '{op},') WHERE k = {k}"
        )
        self.write([first, *writes(k, op, k in HOT)[1:]])
        self.t["builds_on"] = s

    def lock_and_set(self):
        (k,) = self.pick(1)
        op = self.open([k])
        (
            self.begin(random.choice([None, "READ COMMITTED"])),
            self.set_to(k, op, self.look(k, lock=" FOR UPDATE")),
            self.commit(),
        )

    def read_and_set(self):
        (k,) = self.pick(1)
        op = self.open([k])
        self.begin("REPEATABLE READ"), self.set_to(k, op, self.look(k)), self.commit()

    def share(self):
        return random.choice([" FOR UPDATE"] + [" LOCK IN SHARE MODE"] * self.M + [" FOR SHARE"] * self.P)

    def lock_other(self):
        """What it has locked must still hold at its commit."""
        other, k = self.pick(2)
        op = self.open([k])
        self.begin(), self.look(other, lock=self.share()), self.write(writes(k, op, k in HOT)), self.commit()

    def lock_only(self):
        if random.random() < 0.5:
            return self.look(*self.pick(1), lock=self.share())
        self.begin("READ COMMITTED")
        self.ask(f"SELECT s FROM h WHERE k = {100 + random.randrange(self.shared.keys)} FOR UPDATE")
        time.sleep(random.expovariate(1 / self.think))
        self.look(*self.pick(1)), self.end(random.choice(["COMMIT", "ROLLBACK"]))

    def write_and_read(self):
        k, other = self.pick(2)
        op = self.open([k])
        self.begin(), self.write(writes(k, op, k in HOT))
        self.t["builds_on"] = self.look(k, own=op)
        self.look(other, None if self.P else self.t["obs"][0]["t0"])
        self.commit() if random.random() < 0.7 else self.end("ROLLBACK")

    def compare_and_set(self):
        (k,) = self.pick(1, False)
        s = self.look(k)
        op = self.open([k])
        self.begin()
        t0 = now()
        if not self.ask(writes(k, op, False)[0] + f" AND s = {s}"):
            self.saw(k, "0 rows in a transaction", t0, above=s)
            raise Declined
        self.t["builds_on"] = s
        self.write(writes(k, op, False)[1:]), self.commit()

    def duplicate(self):
        """A "duplicate key" says that its writer has committed."""
        k, op, *_ = self.shared.in_flight
        quiet = not self.R and random.random() < 0.5
        self.begin()
        t0 = now()
        try:
            is_there = not self.ask(
                f"INSERT {'IGNORE ' * (quiet and self.M)}INTO e VALUES ({k}, {op})"
                + " ON CONFLICT DO NOTHING" * (quiet and self.P)
            )
        except ERRORS as error:
            if not (is_there := code(error) == 1062 or "23505" in str(error)[:16]):
                raise
        if is_there:
            self.saw(k, "duplicate", t0, has=op)
        raise Declined

    def savepoint(self):
        if self.R:
            return self.one_by_one()
        k, other = self.pick(2)
        op = self.open([k])
        self.begin(), self.write(writes(k, op, k in HOT)), self.s.query("SAVEPOINT a")
        self.write(writes(other, op, k in HOT)), self.s.query("ROLLBACK TO a"), self.commit()

    def rolled_back(self):
        keys = self.pick(1)
        op = self.open(keys)
        self.begin(), self.write(self.all_writes(keys, op)), self.end("ROLLBACK")

    def call(self):
        if self.R:
            return self.one_request()
        (k,) = self.pick(1, False)
        op = self.open([k])
        self.commit(f"CALL pay({k}, {op})" if self.P else f"BEGIN; CALL pay({k}, {op}); COMMIT")

    def upsert(self):
        """The same effect by an upsert, and by deleting a row and inserting another."""
        (k,) = self.pick(1, False)
        op = self.open([k])
        self.begin()
        t0 = now()
        if self.R:
            self.write(writes(k, op, False)[:1])
            s = self.ask(f"SELECT s FROM tok WHERE k = {k} FOR UPDATE")[0][0]
            self.write([f"DELETE FROM tok WHERE k = {k}"])
            self.write([f"INSERT INTO tok VALUES ({k}, {s + op})"])
        else:
            clause = "ON DUPLICATE KEY UPDATE" if self.M else "ON CONFLICT (k) DO UPDATE SET"
            s = (
                self.ask(
                    f"INSERT INTO r VALUES ({k}, {k}, 0, '') {clause} s = r.s + {op}, v = CONCAT(r.v, '{op},') RETURNING s"
                )[0][0]
                - op
            )
            self.write(writes(k, op, False)[2:])
        self.saw(k, "returning", t0, s=s)
        self.t["builds_on"] = s
        self.write(writes(k, op, False)[1:2]), self.commit()

    def special(self):
        (k,) = self.pick(1, False)
        op = self.open([k])
        body = "; ".join(statements := writes(k, op, False))
        if self.R or self.P and random.random() < 0.3:
            self.t["way"], is_bare = "pipeline", self.P and random.random() < 0.5
            return self.commit(statements if is_bare else ["BEGIN", *statements, "COMMIT"], self.s.pipelined)
        ways = dict(function=f"SELECT g({k}, {op})")
        if self.P:
            ways.update(block=f"DO $$BEGIN {body}; END$$", cte="WITH a AS ({}), b AS ({}) {}".format(*statements))
        else:
            ways.update(
                block=f"BEGIN NOT ATOMIC START TRANSACTION; {body}; COMMIT; END",
                own=f"CALL whole({k}, {op})",
                do=f"DO g({k}, {op})",
                set=f"SET @y = g({k}, {op})",
                join=f"BEGIN; UPDATE r JOIN h USING (k) SET r.s = r.s + {op}, v = CONCAT(v, '{op},') WHERE k = {k}; {'; '.join(statements[1:])}; COMMIT",
            )
        self.t["way"] = random.choice(list(ways))
        is_prepared = self.is_prepared and self.t["way"] != "join"
        self.commit(ways[self.t["way"]], is_prepared and (lambda sql: [self.ask(sql)]))

    def declined(self):
        """A payment that says OK and changes nothing. No ROLLBACK follows, and the next payment may take no ID."""
        (k,) = self.pick(1, False)
        op = self.open([k])
        debit = f"UPDATE r SET s = 0 WHERE k = {k} AND s < 0"
        ways = dict(alone=debit, locked=f"BEGIN; SELECT s FROM r WHERE k = {k} FOR UPDATE; {debit}; COMMIT")
        if not self.R:
            undone = f"BEGIN; SAVEPOINT a; {writes(k, op, False)[0]}; ROLLBACK TO a; COMMIT"
            ways.update(function=f"SELECT declines({k})", undone=undone)
        self.t["way"] = random.choice(list(ways))
        sql = ways[self.t["way"]]
        self.s.query(sql) if ";" in sql else self.ask(sql)
        self.t["result"] = "declined"

    def kill(self):
        victims = [
            it for it, where in list(self.shared.victims) if where == (self.at or self.s.epoch or 0) and it != self.s.id
        ]
        *_, writer, epoch = self.shared.in_flight
        if victims and random.random() < SHARE_OF_KILLS:
            victim = random.choice(
                [random.choice(victims)] + [writer] * (epoch == self.s.epoch and writer != self.s.id)
            )
            ways = (
                ["SELECT pg_cancel_backend({})", "SELECT pg_terminate_backend({})"]
                if self.P
                else ["KILL QUERY {}", "KILL {}"]
            )
            self.s.query(random.choice(ways[:1] + ways).format(victim))


class Shared:
    """What the clients of one process share."""

    def __init__(self, crowd, number):
        self.engine, self.port, self.keys = crowd.options.engine, crowd.options.port, crowd.keys
        self.start, self.over, self.seats = crowd.start, crowd.over, crowd.seats
        self.history = History(f"{crowd.options.out}/contenders{number}.jsonl")
        self.emit, self.ops = self.history.emit, itertools.count(1000 + number, PROCESSES)
        self.last, self.sums = 0, collections.defaultdict(int)
        self.in_flight = (1, 1, None, 0, 0)  # the latest write's key, number, ID, session and epoch
        self.doubts, self.victims = collections.deque(maxlen=30), collections.deque(maxlen=30)

    def poll_health(self, seat):
        while not self.over.value:
            at, t0 = self.seats[seat], now()
            link = http.client.HTTPConnection(f"192.0.2.{at}", self.port + HEALTH_PORT + at, timeout=8)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(link):
                link.request("GET", "/health/primary")
                if link.getresponse().status == 200:
                    self.emit(e="healthy primary", at=at, t0=t0)
            time.sleep(0.1)


class Crowd:
    """All contenders. It forks, so make it before any thread."""

    def __init__(self, options):
        forks, self.stores = multiprocessing.get_context("fork"), options.members - options.log_only
        self.options, self.keys = options, (options.seconds + 300) // WINDOW * 4
        self.start, self.over = forks.RawValue("d"), forks.RawValue("i")
        self.seats = forks.RawArray("i", range(self.stores + 1))
        self.workers = [forks.Process(target=self.work, args=[n], daemon=True) for n in range(PROCESSES)]
        for worker in self.workers:
            worker.start()

    def work(self, number):
        while not self.start.value:
            time.sleep(0.1)
        shared = Shared(self, number)
        jobs = [Client(shared, plan).run for plan in plans(self.stores)]
        jobs += [lambda seat=seat: shared.poll_health(seat) for seat in range(1, self.stores + 1)]
        together(jobs[number::PROCESSES])
        shared.history.file.close()

    def found(self, clients):
        self.clients = clients
        clients.connect_patiently().query(
            f"CREATE {'SCHEMA' if clients.engine == 'postgres' else 'DATABASE'} {DATABASE}"
        )
        session = self.connect()
        for sql in schema(clients.engine, self.keys):
            session.query(sql)
        for at in clients.cluster.stores():  # Local reads must find the tables too.
            clients.dialect.read_strongly(clients.connect_patiently(at), f"SELECT k FROM {DATABASE}.h WHERE k = 1")
        clients.on_replacement = self.reseat

    def begin(self):
        self.start.value, self.keeper = now(), background(self.change_schema)

    def connect(self, at=ROUTER):
        return self.clients.connect_patiently(at, database=DATABASE)

    def reseat(self, old, new):
        self.seats[list(self.seats).index(old)] = new

    def change_schema(self):
        while not self.over.value and "schema" not in self.options.without:
            time.sleep(0.1)
            if random.random() < 0.1 / UPKEEP_PAUSE:
                change = dict(sql=random.choice(UPKEEP[self.options.engine]), t0=now())
                try:
                    self.connect().query(change["sql"])
                except FAILURES as error:
                    change.update(code=code(error), text=str(error)[:200])
                self.clients.emit(e="upkeep", **change)

    def stop(self):
        self.over.value = 1
        for worker in [*self.workers, self.keeper]:
            worker.join()
        assert not any(worker.exitcode for worker in self.workers), "the contenders failed"
        lines = (
            line for it in Path(self.options.out).glob("contenders*.jsonl") for line in it.read_text().splitlines()
        )
        with_ids = (json.loads(line) for line in lines if '"txn":"' in line)
        self.doubts = [it["txn"] for it in with_ids if it.get("result") in ("no answer", "error", "declined")]

    def finish(self, at):
        """Once the cluster is idle: a member's rows, and its verdict on every doubtful transaction."""
        emit, read = self.clients.emit, self.clients.dialect.read_strongly
        try:
            session, tables = self.connect(at), final_columns(self.options.engine)
            rows = {it: sorted(read(session, f"SELECT {columns} FROM {it}")) for it, columns in tables.items()}
            emit(e="contended rows", at=at, rows=rows)
            for txn in self.doubts:
                emit(e="outcome", at=at, txn=txn, final=True, status=session.value(f"SELECT synod_txn_status('{txn}')"))
        except FAILURES as error:
            emit(e="unwell", text=f"member {at} does not serve at the end: {error}")
