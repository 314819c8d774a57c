"""On a well MariaDB replica, `COM_CHANGE_USER` gets 1040 and its session is closed, just after a statement about another account.

It takes no fault. PHP's persistent connections and some pools send that request whenever they lend a connection out.

Expected: it succeeds, as a new login does. The control lets the replica catch up first. It depends on timing.
"""

from lib import *
from wire import Wire, error_of


def change_user(session):
    session.send(b"\x11u\0\0d\0\x2d\0mysql_clear_password\0")
    if (answer := session.receive())[0] == 0xFE:
        salt, once = answer[answer.index(0) + 1 :][:20], hashlib.sha1(b"p").digest()
        session.send(bytes(a ^ b for a, b in zip(once, hashlib.sha1(salt + hashlib.sha1(once).digest()).digest())), 2)
        answer = session.receive()
    return int.from_bytes(answer[1:3], "little") if answer[0] else None


cluster = with_probe()
owner, replica, refusals = cluster.connect(user=None), cluster.roles()[1][0], []
for number in range(10):
    session = Wire(cluster.port + replica)
    must(owner, f"CREATE USER clerk{number}")
    if CONTROL:
        cluster.catch_up(replica)
    if code := change_user(session):
        refusals.append((code, error_of(session.query("SELECT 1"))))
verdict(refusals, f"{len(refusals)} of 10 were refused. Their errors, and those of the next query: {refusals}")
