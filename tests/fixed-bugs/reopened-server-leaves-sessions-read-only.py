"""A cut-over that gives up says that the old server takes writes again, but the applications' new sessions never can.

Sixteen clients write, and connect again whenever they lose their connection, as a pool does. The cut-over closes the old
server, finds a prepared XA transaction, and reopens it. Any other reason to give up would do.

Expected: three seconds later every client writes again. Those that logged in between the unlocking of their account and
`SET GLOBAL tx_read_only = OFF` get 1792 for as long as they stay connected. In the control they wait a second before they
connect again. It depends on timing.

With `slow`, one client connects to the closed server, and sends its password once the script has unlocked its account.

More cases: slow
"""

import socket
import sys
import threading
import time

import pymysql
from lib import CONTROL, code_of, failed, need, run, succeed, verdict, wait
from moving import OLD_PORT, OldMariaDB

LOST = (1927, 2006, 2013)
old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)")
cluster = old.adopt()
if "slow" in sys.argv:
    succeed(old.cut_over())
    link, session = socket.create_connection(("127.0.0.1", OLD_PORT)), old.login(defer_connect=True)
    link.recv(1, socket.MSG_PEEK)
    (reopening := threading.Thread(target=old.return_to, args=[cluster])).start()
    need(wait(lambda: not failed(old.ask("INSERT t VALUES ()")), pause=0.01), "it was not reopened")
    try:
        session.connect(link)
    except pymysql.Error as error:
        verdict(code_of(error) not in LOST, error)
    reopening.join()
    verdict((answer := run(session, "INSERT t VALUES ()")) not in LOST, f"the session answers a write with {answer}")
last = {}


def client(number):
    while True:
        try:
            session = old.login()
        except (pymysql.Error, OSError):
            time.sleep(1 if CONTROL else 0.005)
            continue
        while (answer := run(session, "INSERT t VALUES ()")) not in LOST:
            last[number] = answer
            time.sleep(0.01)
        time.sleep(1 if CONTROL else 0)


old.sql("SET sql_log_bin = 0", "XA START 'x'", "INSERT d.t VALUES ()", "XA END 'x'", "XA PREPARE 'x'")
for number in range(16):
    threading.Thread(target=client, args=[number], daemon=True).start()
for tries in range(1, 4):
    time.sleep(1.5)
    said = old.cut_over()[1]
    need("the old server takes writes again" in said, said)
    time.sleep(3)
    if stuck := [it for it in last.values() if failed(it)]:
        break
verdict(
    stuck, f"3 s after reopening number {tries}, {len(stuck)} of {len(last)} clients still fail to write: {set(stuck)}"
)
