"""A backup that is taken while `synod follow` applies a large transaction in parts fails `backup verify` for good (MariaDB).

Steps: take a backup of a following cluster, and another amid such a transaction. Finish it, cut over, pay, and archive the payment.
Expected: `backup verify` passes, since the archive is sound and restores the payment. With `control` both backups precede the transaction.
Seen: each trial that ends at the second backup is refused, as if a cluster were to be founded there.
It is played on request.
"""

from toolskit import *

LOAD = "INSERT account SELECT seq, 0 FROM seq_1_to_510000"
old = OldMariaDB()
old.sql("CREATE TABLE d.account (id INT PRIMARY KEY, balance BIGINT)")
cluster = old.adopt()
cluster.follow(PLACE)
cluster.backup(PLACE)
if not CONTROL:
    must(old.login(), LOAD)
    follower = old.follow()
    is_amid = lambda: cluster.sql("SELECT applied <> resume FROM mysql.synod_following", user=None)[0][0]
    need(wait(is_amid, 90, 0.005), "no part has arrived")
    follower.kill()
    time.sleep(1)
    need(is_amid(), "all parts have arrived")
cluster.backup(PLACE)
if CONTROL:
    must(old.login(), LOAD)
succeed(old.cut_over())
cluster.sql("UPDATE account SET balance = 70 WHERE id = 1")
cluster.wait_for_the_archive()
status, said = synod("backup", "verify", "--from", PLACE)
verdict(status, f"`verify` exits with {status}: {said[said.rfind('Problem') :] if status else last_line(said)}")
