"""Stories in which many clients race a fault, and every answer is then held against every member's rows."""

import contextlib
import itertools
import json
import re
import shutil
import subprocess
import threading
import time
from collections import Counter

import pymysql

from cluster import LEASE, ROUTER, Session
from stories import CLOSED

CLIENTS = 12
NOT_COMMITTED = (1290, 1040, 1041, 1213, 1020, 1205, 1317, 3024, 1927, 1412)
UNKNOWN = 1180


@contextlib.contextmanager
def clients(cluster, attempt):
    """Calls `attempt(session)` again and again on each of many sessions. A true result keeps the session."""
    stop = threading.Event()

    def client():
        while not stop.wait(0.01):
            with contextlib.suppress(pymysql.Error):
                session = Session(cluster, ROUTER)
                while not stop.is_set() and attempt(session):
                    pass

    threads = [threading.Thread(target=client) for _ in range(CLIENTS)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def change_primaries(cluster, rng):
    for blow in rng.sample(["switchover"] * 6 + ["kill", "freeze"], 8):
        primary, replicas = cluster.heal()
        time.sleep(0.5)
        if blow == "kill":
            cluster.kill([primary])
        elif blow == "freeze":
            with cluster.frozen([primary]):
                time.sleep(1.5 * LEASE)
        elif not cluster.harmless:
            cluster.faults += 1
            cluster.run("switchover", "--to", rng.choice(replicas))
    cluster.heal()


def new_table(cluster, rng, columns):
    table = f"race_{rng.getrandbits(32)}"
    Session(cluster, ROUTER).value(f"CREATE TABLE {table} ({columns})")
    return table


def agreed_rows(cluster, sql):
    cluster.heal()
    first, *others = cluster.on_each(sql)
    same = first.error is None and all(answer.rows == first.rows for answer in others)
    cluster.record.require("every member has the same rows", same, (sql, first.error))
    return first.rows


def check_answers(cluster, table, answers):
    """Each answer is to a request that inserts one key, and commits it."""
    require = cluster.record.require
    present, session = {key for (key,) in agreed_rows(cluster, f"SELECT id FROM {table}")}, Session(cluster, ROUTER)
    for key, answer in answers.items():
        if answer.error is None:
            require("OK is final", key in present, (key, answer))
        elif answer.error in NOT_COMMITTED:
            require("an error that means no is true of the whole request", key not in present, (key, answer))
        elif answer.error == UNKNOWN:
            txn = re.search(r"\d+-\d+", answer.text)
            outcome = txn and session.value(f"SELECT synod_txn_status('{txn[0]}')")
            truth = "committed" if key in present else "aborted"
            require("the ID in 1180 tells what happened", outcome == truth, (key, answer, outcome))
        else:
            require("a race ends in a documented error", answer.error in CLOSED, (key, answer))
    errors = Counter(answer.error for answer in answers.values())
    print(f"  answers: {dict(errors)}", flush=True)
    return errors


def commit_then_read(cluster, rng):
    table, keys, answers = new_table(cluster, rng, "id BIGINT PRIMARY KEY"), itertools.count(), {}
    commits = ["BEGIN; {}; COMMIT", "{}", "BEGIN; {}; BEGIN", "SET autocommit = 0; {}; SET autocommit = 1"]
    reads = [
        "SELECT synod_txn_id()",
        f"SELECT id FROM {table} WHERE id = 0",
        f"SELECT id FROM {table} WHERE id = 0 FOR UPDATE",
        f"SET synod_wait_ms = 20; SET synod_min_position = {2**60}; SELECT id FROM {table} WHERE id = 0",
    ]
    shapes = list(itertools.product(commits, reads[:3] * 5 + reads[3:]))

    def attempt(session):
        key = next(keys)
        commit, read = shapes[key % len(shapes)]
        answers[key] = session.ask(f"{commit.format(f'INSERT INTO {table} VALUES ({key})')}; {read}; ROLLBACK")
        return answers[key].error is None

    with clients(cluster, attempt):
        change_primaries(cluster, rng)
    check_answers(cluster, table, answers)


def commits_interrupted(cluster, rng):
    """The replicas stall now and then, so that kills and deadlines find commits under way."""
    table, keys, answers = new_table(cluster, rng, "id BIGINT PRIMARY KEY"), itertools.count(), {}
    running = {}

    def attempt(session):
        key = next(keys)
        running[threading.get_ident()] = session.connection.thread_id()
        work = f"INSERT INTO {table} VALUES ({key})"
        # The lock makes some of them wait for each other, so that they are interrupted before their commits too.
        lock = f"SELECT id FROM {table} WHERE id = -1 FOR UPDATE; " * (key % 2)
        read = f"; SELECT COUNT(*) FROM {table}" * (key % 3 == 0)
        deadline = 20 if key % 5 < 2 else 0
        answers[key] = session.ask(f"SET max_execution_time = {deadline}; BEGIN; {work}; {lock}COMMIT{read}")
        return answers[key].error is None or session.ask("ROLLBACK").error is None

    with clients(cluster, attempt):
        for _ in range(12):
            primary, replicas = cluster.heal()
            killer = Session(cluster, primary)
            for stalled in ([], replicas):
                with cluster.frozen(stalled) if stalled else contextlib.nullcontext():
                    for _ in range(0 if cluster.harmless else 10):
                        victim = rng.choice(list(running.values()) or [0])
                        killer.ask(f"KILL {rng.choice(['QUERY', 'QUERY', 'CONNECTION'])} {victim}")
                        time.sleep(0.02)
    errors = check_answers(cluster, table, answers)
    cluster.record.require("KILL QUERY interrupts", errors[1317] > 0, errors)
    doubts = [a for key, a in answers.items() if key % 3 and a.error == UNKNOWN and "interrupted" in a.text]
    cluster.record.require("an interruption leaves no doubt about a final COMMIT", not doubts, doubts)


def range_refunds(cluster, rng):
    """Every client reads the same hold, deletes it by a key prefix or a predicate, and refunds what it read."""
    holds = new_table(cluster, rng, "id INT, line INT, amount INT, PRIMARY KEY (id, line)")
    refunds = new_table(cluster, rng, "id INT, attempt INT, amount INT, PRIMARY KEY (id, attempt)")
    Session(cluster, ROUTER).value(
        f"INSERT INTO {holds} VALUES " + ", ".join(f"({key}, {line}, 50)" for key in range(5000) for line in (1, 2))
    )
    attempts = itertools.count()

    def attempt(session):
        number = next(attempts)
        first = session.ask(f"BEGIN; SELECT MIN(id) FROM {holds}")
        if first.error is not None or (key := first.rows[0][0]) is None:
            return False
        where = [f"id = {key}", f"id BETWEEN {key} AND {key} AND amount = 50", f"id <= {key}"][number % 3]
        refund = f"INSERT INTO {refunds} VALUES ({key}, {number}, 100)"
        answer = session.ask(f"DELETE FROM {holds} WHERE {where}; {refund}; COMMIT")
        return answer.error is None or session.ask("ROLLBACK").error is None

    with clients(cluster, attempt):
        change_primaries(cluster, rng)
    refunded = Counter(key for (key,) in agreed_rows(cluster, f"SELECT id FROM {refunds}"))
    held = Counter(key for (key,) in agreed_rows(cluster, f"SELECT id FROM {holds}"))
    wrong = [key for key in range(5000) if (refunded[key], held[key]) not in ((1, 0), (0, 2))]
    cluster.record.require(
        "a hold that is deleted by range is refunded once", refunded and not wrong, (len(wrong), wrong)
    )
    print(f"  {len(refunded)} holds refunded in {next(attempts)} attempts", flush=True)


def certificates_replaced(cluster, rng):
    require = cluster.record.require
    table, keys, answers = new_table(cluster, rng, "id BIGINT PRIMARY KEY"), itertools.count(), {}
    epoch = lambda: json.loads(cluster.run("status", "--json").stdout)["epoch"]

    def attempt(session):
        key = next(keys)
        answers[key] = session.ask(f"INSERT INTO {table} VALUES ({key})")
        return answers[key].error is None

    def old_administrator_is_heard():
        order = [cluster.synod, "tail", "--config", old / "admin.toml"]
        return subprocess.call(order, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=120) == 0

    primary, replicas = cluster.heal()
    old = cluster.folder / f"old-{rng.getrandbits(32)}"
    shutil.copytree(cluster.folder / "tls", old / "tls")
    shutil.copy(cluster.folder / "admin.toml", old)
    require("a certificate is good until it is replaced", old_administrator_is_heard(), old)
    before = epoch()
    steps = [
        ["renew"],
        ["revoke", primary],
        ["revoke", rng.choice(replicas)],
        ["new-authority"],
        ["renew"],
        ["drop-authority"],
    ]
    with clients(cluster, attempt):
        for step in [] if cluster.harmless else steps:
            time.sleep(LEASE)
            cluster.must("cert", *step)
        time.sleep(2 * LEASE)
    errors = check_answers(cluster, table, answers)
    require("new certificates cost no failover and no request", epoch() == before and set(errors) == {None}, errors)
    require("the old authority opens nothing", not old_administrator_is_heard(), old)
    cluster.kill(cluster.members)


BY_NAME = {
    race.__name__: race for race in (commit_then_read, commits_interrupted, range_refunds, certificates_replaced)
}
