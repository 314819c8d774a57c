"""Tables without a primary key, scheduled events and streamed rebuilds, each through faults."""

import collections
import contextlib
import os
import random
import shutil
import threading
import time
from pathlib import Path

from faults import erase, power_all
from hostile import lose_the_primary
from machines import sh
from record import ROUTER, background, now
from scenes import hostile, is_unknown
from sessions import FAILURES
from workload import BLOCK

FAILOVERS = ("kill", "cut off", "switchover")
TEXTS = ["a", "A", "a ", "b", None]  # The first three compare as equal, so a replica could take one for another.
ROOM = 200 << 20  # above the disks' reserve, but not by a copy of the rows


def settled(s, txn):
    """Whether it was committed."""
    end = now() + 200
    while now() < end:
        with contextlib.suppress(*FAILURES):
            if (status := s.clients.connect().value(f"SELECT synod_txn_status('{txn}')")) != "pending":
                return status == "committed"
        time.sleep(0.2)
    s.note("D22", f"whether {txn} was settled in 200 s", dict(lookup=False), [True])


def change_equal_rows(s, table, owner, rows, is_over):
    """Adds two equal rows, changes one of several, and deletes up to two. `rows` counts what must be there."""
    session = None
    while not is_over.wait(0.03):
        added, old, new, gone = texts = random.choices(TEXTS, k=4)
        a, b, c, d = ("NULL" if it is None else f"'{it}'" for it in texts)
        try:
            session = session or s.open()
            session.query("ROLLBACK")
            txn = session.value("SELECT synod_txn_id()")
        except FAILURES:
            session = None
            continue
        answer = s.send(
            session,
            f"BEGIN; UPDATE {table} SET v = {c} WHERE owner = {owner} AND BINARY v <=> {b} LIMIT 1;"
            f" DELETE FROM {table} WHERE owner = {owner} AND BINARY v <=> {d} LIMIT 2;"
            f" INSERT {table} VALUES ({owner}, {a}), ({owner}, {a}); COMMIT",
        )
        if not answer or is_unknown(answer) and settled(s, txn):
            if rows[old]:
                rows[old] -= 1
                rows[new] += 1
            rows[gone] -= min(2, rows[gone])
            rows[added] += 2


@hostile()
def keyless_tables(s, e):
    """Two clients write each of two tables, of which one has an index, through three failovers and a power cut."""
    tables, is_over = [f"bare{s.n}", f"indexed{s.n}"], threading.Event()
    for table, index in zip(tables, ("", ", INDEX (v)")):
        s.must(f"CREATE TABLE {table} (owner INT, v VARCHAR(9){index})")
    models = {(table, owner): collections.Counter() for table in tables for owner in (1, 2)}
    writers = [background(change_equal_rows, s, *whose, rows, is_over) for whose, rows in models.items()]
    try:
        for how in e.dice.sample(FAILOVERS, 3):
            time.sleep(1), lose_the_primary(s, e, how)
        time.sleep(1), power_all(e), s.recover(e), time.sleep(1)
    finally:
        is_over.set()
        for writer in writers:
            writer.join()
    for (table, owner), rows in models.items():
        expected = sorted(["null" if text is None else text, count] for text, count in rows.items() if count)
        counts = (
            f"SELECT IFNULL(MIN(v), 'null'), COUNT(*) FROM {table} WHERE owner = {owner} GROUP BY v IS NULL, BINARY v"
        )
        s.note("D113", f"whether client {owner} could write {table}", dict(client=bool(expected)), [True])
        s.look("B1 B3 D113", f"client {owner}'s rows in {table}", counts, [expected])


def watch_events(s, e, ticks, t0):
    """Waits for three runs on the primary since `t0`, and gives their times. No replica may start one meanwhile."""
    started = "SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'Executed_events'"
    replicas = [s.open(at=member.id) for member in e.others if member.has_store]
    # A change of role closes a session, so one that lasts was a replica's all along.
    before = {it: it.value(started) for it in replicas if it.value("SELECT synod_role()") == "replica"}
    runs = f"SELECT at FROM {ticks} WHERE port = {e.cluster.port + e.P.id} AND at > {t0} ORDER BY at"
    times, end = [], now() + 30
    while len(times) < 3 and now() < end:
        time.sleep(1.2)
        times = [at for (at,) in s.open().query(runs)]
    s.note("D114", "whether the primary ran an event three times in 30 s", {e.P.id: len(times) >= 3}, [True])
    for replica, count in before.items():
        s.note("D114", "the events that a replica has started", {replica.at: replica.value(started)}, [count])
    return times


@hostile()
def events_through_failovers(s, e):
    ticks = f"ticks{s.n}"
    tick = f"DO INSERT {ticks} (port, at) VALUES ({{}}, UNIX_TIMESTAMP(NOW(6)))".format
    s.must(f"CREATE TABLE {ticks} (id SERIAL PRIMARY KEY, port INT, at DOUBLE)")
    s.must(f"CREATE EVENT often{s.n} ON SCHEDULE EVERY 1 SECOND {tick('@@port')}")
    watch_events(s, e, ticks, time.time())
    for how in e.dice.sample(FAILOVERS, 3):
        old, t0 = e.P, time.time()
        lose_the_primary(s, e, how)
        times = watch_events(s, e, ticks, t0)
        if e.P is not old:
            early = [at - t0 for at in times if at < t0 + 2]
            s.note("D114", f"runs on the new primary within 2 s of a {how}", {e.P.id: early}, [[]])
    due = int(time.time()) + 4
    s.must(f"CREATE EVENT once{s.n} ON SCHEDULE AT '{time.strftime('%F %T', time.localtime(due))}' {tick(0)}")
    e.each("stop")
    is_missed = time.time() < due
    e.must_wait(5), e.each("start"), s.recover(e), watch_events(s, e, ticks, due)
    if is_missed:
        s.look("D114", "the runs of an event that was due in an outage", f"SELECT at FROM {ticks} WHERE NOT port", [[]])
    s.must(f"DROP EVENT often{s.n}")
    last = s.open().value(f"SELECT MAX(id) - 2 FROM {ticks}")  # A run may still be under way.
    s.look("B3 D114", "the rows that the event wrote", f"SELECT * FROM {ticks} WHERE id < {last} ORDER BY id")


@contextlib.contextmanager
def no_room_for_a_copy(members):
    for member in members:
        sh(f"fallocate -l {shutil.disk_usage(member.dir).free - ROOM} {member.dir}/filler")
    try:
        yield
    finally:
        for member in members:
            os.remove(f"{member.dir}/filler")


@hostile(needs_mariadb=False)
def streamed_rebuild(s, e):
    """A member loses its rows while no peer has room for a copy, and is killed as the stream begins."""
    member = e.A

    def streams():
        return Path(e.cluster.out, f"store{member.id}.out").read_text(errors="replace").count("as a stream from")

    e.clients.write_once(ROUTER, "largest"), time.sleep(5)  # so that the log no longer reaches back
    with no_room_for_a_copy([it for it in e.all if it is not member and it.has_store]):
        before, end = streams(), now() + 30
        member.stop("store"), erase(member, ["store"]), member.start()
        while streams() == before:
            if now() > end:
                raise OSError("no stream began")
            time.sleep(0.05)
        time.sleep(e.dice.uniform(0, 0.5)), member.stop("store"), member.start()
        s.recover(e)
    total = f"SELECT COUNT(*), SUM(id), SUM(gen) FROM test.big WHERE id >= {BLOCK}"
    s.look("B3 D102", "the large table after a stream", total)
