"""Kills and power cuts never make a PostgreSQL member take its own files for damaged, whatever it was writing or removing.

The cache is tiny, so pages are written all the time, and replay takes them back to earlier versions. Before half of the cuts the
kernel writes all notes of pages and nothing else, and before the others a share of all that is dirty.

Expected: no member gives up its rows, the scrub passes on each, and every payment is there. The control has no faults.
A number as the case says how many faults there are.
"""

import contextlib
import glob
import os
import random
import re
import signal
import sys
import threading
import time
import urllib.request

from lib import CONTROL, need, read, verdict, wait, wait_for
from pgkit import GAVE_UP, version_settings
from pgscene import restart_point_everywhere
from stresskit import ERRORS, Payments, Rig, kill_or_cut_power

FAULTS = next((int(it) for it in sys.argv[3:] if it.isdigit()), 6)
CONF = "shared_buffers = 1MB\nmax_wal_size = 32MB\nmin_wal_size = 32MB\nmax_prepared_transactions = 4"
rig = Rig("postgres", size="4G", cnf=CONF, store__scrub_interval="1s", **version_settings())
ROWS = "SELECT n, ARRAY[n % 50] a, point(n, n % 99) p FROM generate_series(1, 8000) n"
INDEXES = ("btree (n)", "hash (n)", "brin (n)", "gin (a)", "gist (p)", "spgist (p)")
CHORES = [
    [
        "DROP TABLE IF EXISTS built",
        f"CREATE TABLE built AS {ROWS}",
        *(f"CREATE INDEX ON built USING {it}" for it in INDEXES),
        "VACUUM FULL built",
    ],
    [
        f"CREATE TABLE IF NOT EXISTS cut AS {ROWS}",
        f"INSERT INTO cut {ROWS}",
        "DELETE FROM cut WHERE n > 99",
        "VACUUM cut",
        f"INSERT INTO cut {ROWS}",
        "TRUNCATE cut",
    ],
    [
        "DROP TABLE IF EXISTS fleeting",
        f"CREATE UNLOGGED TABLE fleeting AS {ROWS}",
        "CREATE INDEX ON fleeting USING gist (p)",
        "ALTER TABLE fleeting SET LOGGED",
    ],
    ["BEGIN", f"CREATE TABLE undone AS {ROWS}", "CREATE INDEX ON undone (n)", "TRUNCATE undone", "ROLLBACK"],
    ["BEGIN", "SELECT FROM locked FOR KEY SHARE", "SAVEPOINT s", "UPDATE locked SET n = n + 1", "COMMIT"],
    ["DROP DATABASE IF EXISTS other WITH (FORCE)", "CREATE DATABASE other", "SELECT pg_sleep(1)"],
    ["CHECKPOINT", "SELECT pg_sleep(0.5)"],
]
is_on, rounds = True, [0] * len(CHORES)


def work(number):
    while is_on:
        with contextlib.suppress(*ERRORS):
            rig.c.sql(*CHORES[number], **rig.c.superuser())
            rounds[number] += 1
        time.sleep(0.3)


def make_restart_points():
    while is_on:
        wait(lambda: rig.c.sql("CHECKPOINT", member=random.choice(rig.c.members), **rig.c.superuser()), 0)
        time.sleep(0.5)


def judge_alarms():
    if alarms := {
        n: found[0] for n in rig.c.members if (found := re.search(GAVE_UP + "|files are a copy", rig.said(n)))
    }:
        verdict(True, f"sound members have raised alarms: {alarms}")


def write_back_the_notes(member):
    for path in glob.glob(f"{rig.home(member)}/store/engine/data/pgsql_tmp_synod_notes/*"):
        with contextlib.suppress(OSError), open(path) as file:
            os.fdatasync(file.fileno())


def before_a_cut(fault):
    if fault % 3 == 0:
        for member in rig.c.members:
            rig.send(member, signal.SIGSTOP)
        for member in rig.c.members:
            write_back_the_notes(member)


def scrubs(member):
    address = re.search(r'\[store\].*?metrics = "([^"]+)"', read(rig.c.config(member)), re.DOTALL)[1]
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        return float(re.search(r"^synod_store_scrubs_total\S* (\S+)", page.read().decode(), re.MULTILINE)[1])


rig.sql("CREATE TABLE locked AS SELECT 1 n")
payments = Payments(rig, clients=3)
threads = [threading.Thread(target=work, args=(it,), daemon=True) for it in range(len(CHORES))]
for thread in (*threads, threading.Thread(target=make_restart_points, daemon=True)):
    thread.start()
for fault in range(0 if CONTROL else FAULTS):
    kill_or_cut_power(rig, fault, before_a_cut)
    wait_for("the cluster", lambda: judge_alarms() or (rig.well(0) and payments.goes_on(1)), 120)
wait_for("each chore to be done once", lambda: judge_alarms() or all(rounds), 120)
is_on = False
payments.stop()
for thread in threads:
    thread.join(60)
wait_for("a checkpoint", lambda: not restart_point_everywhere(rig.c))
before = wait_for("the metrics", lambda: {n: scrubs(n) for n in rig.c.members})
wait_for("a whole scrub", lambda: judge_alarms() or all(scrubs(n) >= before[n] + 2 for n in before), 180)
need(rig.well(), "the cluster is not well")
wrong = payments.check()
verdict(wrong, f"{FAULTS} faults beside {payments.count} payments and {rounds} rounds of chores; wrong: {wrong}")
