"""Faults with one known right answer, for the promises that the seeded runs do not put to the test."""

import re
import select
import signal
import threading
import time

import pymysql
from pymysql.constants import CLIENT

from cluster import DEPRECATE_EOF, LEASE, ROUTER, Session

WAIT = 1.5
# Allowed beyond a wait that the server is meant to end, for a busy machine.
SLACK = 1.0
CLOSED = (0, 2006, 2013)
LARGEST = 100_000


def open_payment(cluster, member, rng):
    """A session with an insert that is not yet committed, with its ID and key."""
    session, key = Session(cluster, member), rng.getrandbits(62)
    sql = f"SET synod_wait_ms = {WAIT * 1000:.0f}; BEGIN; INSERT INTO marks VALUES ({key}); SELECT synod_txn_id()"
    return session, session.value(sql), key


def check_outcome(cluster, txn, count, rows):
    """`synod txn`, each member's lookup and each member's rows tell one story, which is returned."""
    said = cluster.run("txn", txn).stdout
    lookups = [answer.rows for answer in cluster.on_each(f"SELECT synod_txn_status('{txn}')")]
    counts = [answer.rows for answer in cluster.on_each(count)]
    outcome, expected = ("committed", rows) if "committed" in said else ("aborted", 0)
    same = outcome in said and set(lookups) == {((outcome,),)}
    cluster.record.require("`synod txn` agrees with every member", same, (txn, said, lookups))
    cluster.record.require("all its rows are there, or none", set(counts) == {((expected,),)}, (said, counts))
    return outcome


def check_status(cluster, frozen):
    began = time.monotonic()
    said = cluster.run("status", "--json").stdout
    seconds, down = time.monotonic() - began, said.count('"role":"down"')
    cluster.record.require("status shows frozen members within 2 s", seconds <= 2 and down == frozen, (seconds, said))


def majority_frozen(cluster, rng):
    require = cluster.record.require
    primary, replicas = cluster.heal()
    away = rng.sample(replicas, len(cluster.members) // 2 + 1)
    left = [member for member in cluster.members if member not in away]
    payer, txn, key = open_payment(cluster, primary, rng)
    readers = [Session(cluster, member) for member in left]
    for reader in readers:
        reader.value(f"SET synod_wait_ms = {WAIT * 1000:.0f}; SET synod_read = 'latest'")
    with cluster.frozen(away):
        read = lambda reader: answers.append(reader.ask("SELECT COUNT(*) FROM marks"))
        answers, threads = [], [threading.Thread(target=read, args=[reader]) for reader in readers]
        for thread in threads:
            thread.start()
        commit = payer.ask("COMMIT")
        for thread in threads:
            thread.join()
        require("no commit is acknowledged without a majority", commit.error is not None, commit)
        require("1180 has the ID", commit.error == 1290 or commit.error == 1180 and txn in commit.text, commit)
        require("no strong read without a majority", all(a.error is not None for a in answers), answers)
        require("waits end on time", all(a.seconds <= WAIT + SLACK for a in [commit, *answers]), (commit, answers))
        check_status(cluster, len(away))
        codes = [cluster.health(member, role) for member in left for role in ("primary", "replica")]
        require("a minority is not healthy", 200 not in codes, codes)
        began = time.monotonic()
        try:
            login = Session(cluster, ROUTER).ask("SELECT synod_role()")
        except pymysql.Error as error:
            login = error.args[0]
        seconds = time.monotonic() - began
        require("no primary: the router says 1040", login == 1040 and seconds <= 3 * LEASE + SLACK, (login, seconds))
    cluster.heal()
    outcome = check_outcome(cluster, txn, f"SELECT COUNT(*) FROM marks WHERE id = {key}", 1)
    require("1290 is final", commit.error != 1290 or outcome == "aborted", (commit, outcome))


def primary_frozen(cluster, rng):
    require = cluster.record.require
    old, replicas = cluster.heal()
    routed, direct = Session(cluster, ROUTER), Session(cluster, old)
    with cluster.frozen([old]):
        closed = select.select([routed.connection._sock], [], [], LEASE * 1.05 + SLACK)[0]
        require("the router closes sessions to a frozen primary", bool(closed), old)
        check_status(cluster, 1)
        role = Session(cluster, ROUTER).value("SELECT synod_role()")
        require("the router leads to the primary", role == "primary", role)
    new, replicas = cluster.heal()
    role = direct.ask("SELECT synod_role()")
    require("a deposed primary closes its sessions", role.error in (1290, *CLOSED), role)
    healthy = [member for member in cluster.members if cluster.health(member, "primary") == 200]
    require("only the new primary is healthy as one", healthy == [new] != [old], (old, new, healthy))
    refusal = Session(cluster, replicas[0]).ask("INSERT INTO marks VALUES (0)")
    require("1290 names the primary", refusal.error == 1290 and f"member {new}" in refusal.text, refusal)


def lookup_before_commit(cluster, rng):
    _, replicas = cluster.heal()
    payer, txn, key = open_payment(cluster, ROUTER, rng)
    if not cluster.harmless:
        Session(cluster, rng.choice(replicas)).value(f"SELECT synod_txn_status('{txn}')")
    answers = [payer.ask(sql) for sql in ("COMMIT", f"INSERT INTO marks VALUES ({key})")]
    closed = answers[0].error in (1927, *CLOSED) and answers[1].error in CLOSED
    cluster.record.require("a lookup aborts, and closes the session", closed, answers)
    check_outcome(cluster, txn, f"SELECT COUNT(*) FROM marks WHERE id = {key}", 1)
    retry = Session(cluster, ROUTER).ask(f"INSERT INTO marks VALUES ({key})")
    cluster.record.require("its key is free again", retry.error is None, retry)


def largest_transaction_killed(cluster, rng):
    primary, _ = cluster.heal()
    session, table = Session(cluster, primary), f"large_{rng.getrandbits(32)}"
    session.value(f"CREATE TABLE {table} (id INT PRIMARY KEY, filling VARCHAR(200))")
    values = ", ".join(f"({key}, '{'x' * 200}')" for key in range(LARGEST))
    txn = session.value(f"BEGIN; INSERT INTO {table} VALUES {values}; SELECT synod_txn_id()")
    killer = threading.Timer(rng.uniform(0, 0.4), cluster.kill, [rng.choice([[primary], cluster.members])])
    killer.start()
    commit = session.ask("COMMIT")
    killer.join()
    cluster.heal()
    outcome = check_outcome(cluster, txn, f"SELECT COUNT(*) FROM {table}", LARGEST)
    cluster.record.require("OK is final", commit.error is not None or outcome == "committed", (commit, outcome))
    cluster.record.note(largest=outcome, error=commit.error)
    Session(cluster, ROUTER).value(f"DROP TABLE {table}")


def schema_change_killed(cluster, rng):
    primary, _ = cluster.heal()
    session, (kept, dropped) = Session(cluster, primary), (f"t_{rng.getrandbits(32)}" for _ in range(2))
    session.value(f"CREATE TABLE {dropped} (id INT PRIMARY KEY); CREATE TABLE {kept} (id INT PRIMARY KEY)")
    session.value(f"DROP TABLE {dropped}")
    (cluster.kill if rng.random() < 0.5 else cluster.erase)([primary])
    cluster.heal()
    errors = [{a.error for a in cluster.on_each(f"SELECT COUNT(*) FROM {table}")} for table in (kept, dropped)]
    cluster.record.require("an acknowledged schema change survives", errors == [{None}, {1146}], errors)


def started_at_once(cluster, rng):
    """A killed process lets go of its files one by one, so its ports can outlast the lock on its pid file."""
    for _ in range(5):
        primary, _ = cluster.heal()
        cluster.send(signal.SIGKILL, [primary], settle=0)
        started = cluster.run("up")
        cluster.record.require("`synod up` works straight after a kill", started.returncode == 0, started.stderr)
        time.sleep(rng.uniform(0.5, 1))


def majority_lost(cluster, rng):
    """This takes promises back, so it runs last, once the load has been checked."""
    require = cluster.record.require
    cluster.heal()
    session, key = Session(cluster, ROUTER), rng.getrandbits(62)
    position = session.value(f"INSERT INTO marks VALUES ({key}); SELECT synod_last_commit()")
    cluster.on_each("SELECT COUNT(*) FROM marks")
    cluster.erase(rng.sample(cluster.members, len(cluster.members) // 2 + 1))
    started = cluster.run("up")
    require("empty disks make no majority", started.returncode == 1, started)
    forced = cluster.run("member", "force", "--yes")
    safe = [int(number) for number in re.findall(r"position (\d+)", forced.stdout + forced.stderr)]
    require("force says what is safe", forced.returncode == 0 and safe and min(safe) >= position, (position, forced))
    cluster.heal()
    counts = {answer.rows for answer in cluster.on_each(f"SELECT COUNT(*) FROM marks WHERE id = {key}")}
    require("force keeps what a survivor had", counts == {((1,),)}, counts)


def tracked_position(packet):
    text = packet.partition(b"synod_position")[2]
    return int(text[1 : 1 + text[0]]) if text else None


def watch_positions(cluster, member, stop):
    """Reads without a break, and holds the position that the protocol reports against the one in the row."""
    highest = 0
    while not stop.wait(0.05):
        try:
            session = Session(cluster, member, CLIENT.SESSION_TRACK | DEPRECATE_EOF)
            while not stop.wait(0.02):
                *_, row, end = session.packets("SELECT synod_position(), COUNT(*) FROM marks")
                shown, tracked = int(row[1 : 1 + row[0]]), tracked_position(end)
                held = tracked == shown >= highest
                cluster.record.require(
                    "each read reports its position, never a lower", held, (member, highest, row, end)
                )
                highest = shown
        except pymysql.Error:
            pass


UNDER_LOAD = [
    majority_frozen,
    primary_frozen,
    lookup_before_commit,
    largest_transaction_killed,
    schema_change_killed,
    started_at_once,
]
