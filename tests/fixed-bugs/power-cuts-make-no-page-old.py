"""Kills and power cuts never make a MariaDB member take a page for older than it was written.

The cache and the redo log are tiny, so pages are written and read all the time. Tables of several formats are filled, emptied,
rebuilt and dropped. Before each cut the kernel writes all notes of pages, and before half of them a share of all else that is dirty.

Expected: no member finds an old page, and every payment is there. The control has no faults.
A number as the case says how many faults there are. It is played on request.
"""

import contextlib
import glob
import os
import re
import signal
import sys
import threading
import time

from lib import CONTROL, need, verdict, wait_for
from stresskit import ERRORS, Payments, Rig, kill_or_cut_power

FAULTS = next((int(it) for it in sys.argv[3:] if it.isdigit()), 6)
rig = Rig("mariadb", size="4G", cnf="innodb_buffer_pool_size = 8M\ninnodb_log_file_size = 8M")
ROWS = "SELECT seq, REPEAT(MD5(RAND()), 20) FROM seq_1_to_4000"
COLUMNS = "(id INT PRIMARY KEY, body VARCHAR(700), KEY (body(99)))"
FORMATS = ("", "ROW_FORMAT = COMPRESSED KEY_BLOCK_SIZE = 4", "PAGE_COMPRESSED = 1")
CHORES = [
    [
        f"CREATE TABLE IF NOT EXISTS t{number} {COLUMNS} {it}",
        f"REPLACE t{number} {ROWS}",
        f"DELETE FROM t{number} WHERE id > 99",
        f"REPLACE t{number} {ROWS}",
        f"SELECT SUM(CRC32(body)) FROM t{number}",
    ]
    for number, it in enumerate(FORMATS)
]
CHORES += [
    ["DROP TABLE IF EXISTS u", f"CREATE TABLE u {COLUMNS}", f"INSERT u {ROWS}", "ALTER TABLE u FORCE", "TRUNCATE u"]
]
is_on, rounds = True, [0] * len(CHORES)


def work(number):
    while is_on:
        with contextlib.suppress(*ERRORS):
            rig.sql(*CHORES[number])
            rounds[number] += 1
        time.sleep(1)


def judge_alarms():
    if alarms := {
        n: found[0] for n in rig.c.members if (found := re.search(".*older than it was written", rig.said(n)))
    }:
        verdict(True, f"sound members have raised alarms: {alarms}")


def notes(member):
    return glob.glob(f"{rig.home(member)}/store/engine/synod-origin-pages-*")


def write_back_the_notes(_fault):
    for member in rig.c.members:
        rig.send(member, signal.SIGSTOP)
    for path in (it for member in rig.c.members for it in notes(member)):
        with contextlib.suppress(OSError), open(path) as file:
            os.fdatasync(file.fileno())


payments = Payments(rig, clients=3)
threads = [threading.Thread(target=work, args=(it,), daemon=True) for it in range(len(CHORES))]
for thread in threads:
    thread.start()
wait_for("notes of pages", lambda: all(map(notes, rig.c.members)))
for fault in range(0 if CONTROL else FAULTS):
    kill_or_cut_power(rig, fault, before_a_cut=write_back_the_notes)
    wait_for("the cluster", lambda: judge_alarms() or (rig.well(0) and payments.goes_on(1)), 180)
wait_for("each chore to be done once", lambda: judge_alarms() or all(rounds), 180)
is_on = False
payments.stop()
for thread in threads:
    thread.join(60)
need(rig.well(), "the cluster is not well")
wrong = payments.check()
need(rig.c.command("verify", timeout=120)[0] == 0, "the members do not verify")
judge_alarms()
rebuilt = [it for n in rig.c.members for it in re.findall(".*rows are damaged.*\n.*", rig.said(n))]
verdict(
    wrong, f"{FAULTS} faults beside {payments.count} payments and {rounds} chores; wrong: {wrong}; rebuilt: {rebuilt}"
)
