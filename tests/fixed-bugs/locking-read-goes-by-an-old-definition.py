"""On a MariaDB replica, a transaction that has a snapshot misses acknowledged schema changes, even in a locking read.

The replica's log node is frozen while a view is made and a function replaced, and until the reads have been sent.
Neither locking reads nor routines are inside a snapshot.

Expected: the view's row and the new fee, or an error that asks for another try.
Happens: 1146, and the old fee. The control lets the replica catch up first.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

READS = ["SELECT id FROM fresh LOCK IN SHARE MODE", "SELECT fee()"]
cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS, "CREATE FUNCTION fee() RETURNS INT RETURN 1")
replica = cluster.roles()[1][0]
sessions = [cluster.connect(replica) for _ in READS]
for session in sessions:
    must(session, "SELECT fee()", "BEGIN", "SELECT * FROM account")
cluster.send(f"m{replica}/log", signal.SIGCONT if CONTROL else signal.SIGSTOP)
cluster.sql("CREATE VIEW fresh AS SELECT 2 AS id", "CREATE OR REPLACE FUNCTION fee() RETURNS INT RETURN 2")
if CONTROL:
    cluster.catch_up(replica)
answers = ThreadPoolExecutor().map(run, sessions, READS)
time.sleep(0.5)
cluster.send(f"m{replica}/log", signal.SIGCONT)
answers = dict(zip(READS, answers))
verdict(set(answers.values()) - {((2,),), 1040, 1205, 1213, 2013}, answers)
