"""`synod follow` passes a change that fills a column with other values than on the old server, and says nothing (MariaDB).

The change divides under `SET STATEMENT div_precision_increment`, and the members keep the server's precision.
Expected: the cluster has the old server's value, or following stops at the change. With `control` the setting is left out.
Seen: the cluster serves the other value, until the comparison of a cut-over refuses it.
"""

from toolskit import *

old = OldMariaDB()
old.sql("CREATE TABLE d.fee (id INT PRIMARY KEY)", "INSERT d.fee VALUES (1)")
cluster = old.adopt()
setting = "" if CONTROL else "SET STATEMENT div_precision_increment = 20 FOR"
must(old.login(), f"{setting} ALTER TABLE fee ADD part DECIMAL(30, 20) AS (id / 3) STORED")
follower, query = old.follow(), "SELECT CONCAT(part) FROM fee"
wait_for("the change", lambda: follower.poll() is not None or cluster.sql(query))
if follower.poll() is not None:
    need("div_precision_increment" in (said := read(f"{WORK}/follow.out")), said)
    verdict(False, "following has stopped at the change")
answers = old.ask(query), cluster.sql(query)
verdict(answers[0] != answers[1], f"the old server has {answers[0]}, and the cluster {answers[1]}")
