"""After a crash in the middle of a commit, MATCH on that member misses committed rows for good, and `synod verify`
passes.

InnoDB commits its part of each FULLTEXT index before the rows. The second table only makes that moment last.

It depends on timing.
"""

import signal
import threading
import time

from lib import CONTROL, attack, must, run, wait


def check(cluster):
    session, primary = cluster.connect(), cluster.primary()
    must(
        session,
        "CREATE TABLE a (id INT PRIMARY KEY, t TEXT, FULLTEXT (t))",
        "CREATE TABLE b LIKE a",
        "INSERT a SELECT seq, 'stale' FROM seq_1_to_10",
        "INSERT b VALUES (0, 'first')",
    )
    owner = cluster.connect(primary, user=None)
    must(owner, "SET wsrep_sync_wait = 0", "SET GLOBAL innodb_ft_aux_table = 'd/a', innodb_flush_log_at_trx_commit = 1")
    must(
        session,
        "BEGIN",
        "UPDATE a SET t = 'fresh'",
        "INSERT b SELECT seq, CONCAT_WS(' ', MD5(seq), MD5(-seq), SHA(seq)) FROM seq_1_to_80000",
    )
    committing = threading.Thread(target=run, args=(session, "COMMIT"))
    committing.start()
    wait(lambda: must(owner, "SELECT COUNT(*) FROM information_schema.INNODB_FT_DELETED")[0][0], 30)
    if CONTROL:
        committing.join()
    # InnoDB does this by itself once a second.
    must(owner, "FLUSH LOCAL ENGINE LOGS")
    assert CONTROL or committing.is_alive(), "the commit was too fast"
    cluster.send(f"m{primary}/store", signal.SIGKILL)
    committing.join()
    time.sleep(1)
    cluster.synod("up")
    cluster.rest()
    print(cluster.synod("verify"))
    return cluster.harm("SELECT COUNT(*) FROM a WHERE MATCH (t) AGAINST ('fresh')")


attack(check)
