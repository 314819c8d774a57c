"""On a MariaDB replica that is cut off, a preparation in a transaction waits 5 s, and then loses its connection.

Expected: 1205 or 1040 after 5 s, in a session that stays open.
Happens: a query's preparation gets no error, and its connection is closed.
The control cuts nothing off.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *
from wire import Wire, error_of

QUERIES = ["SELECT * FROM account", "SELECT * FROM absent"]
cluster = Cluster().create("--lease", "3s", relays=True)
cluster.sql(ACCOUNTS)
replica = cluster.roles()[1][0]
sessions = [Wire(cluster.port + replica, timeout=60) for _ in QUERIES]
for session in sessions:
    opened = session.query("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; SELECT * FROM account")
    need(not error_of(opened), opened)
for link in [] if CONTROL else cluster.links_of(replica):
    link.cut()


def prepare(session, sql):
    began, answer = time.monotonic(), "closed"
    with contextlib.suppress(OSError):
        statement = session.prepare(sql)
        answer = "ok" if isinstance(statement, int) else error_of(statement)
    is_open = session.value("SELECT 7") == "7"
    return answer if is_open else "closed", round(time.monotonic() - began)


answers = dict(zip(QUERIES, ThreadPoolExecutor().map(prepare, sessions, QUERIES)))
verdict(any(it == "closed" or seconds > 8 for it, seconds in answers.values()), f"answers and seconds: {answers}")
