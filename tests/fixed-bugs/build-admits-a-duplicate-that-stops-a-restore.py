"""A unique key on a virtual column is built beside a writer in another time zone, and no restore can then get past that change.

There is a backup, and an archiver. While `ADD UNIQUE (day, account)` is built, a session at +09:00 inserts two rows whose days differ in its zone,
and are the same in the server's.
Expected: the change or the insert gets 1062, and the archive can be restored.
What happens: both get OK, and `synod verify` passes. A restore runs the whole statement, gets 1062, and fails. With `control` the writer keeps the server's zone.
"""

import threading

from beside_a_build import fill
from lib import CONTROL, PORT, WORK, Cluster, must, run, verdict, wait, with_probe

cluster, place, answers = with_probe(cnf="default_time_zone = '+00:00'"), f"{WORK}/place", []
cluster.sql("CREATE TABLE fee (id INT PRIMARY KEY, account INT, at TIMESTAMP NOT NULL, day DATE AS (DATE(at)) VIRTUAL)")
fill(cluster, "INSERT INTO fee (id, account, at) SELECT -CAST(seq AS INT), seq, '2020-01-01 12:00' FROM {rows}")
cluster.backup(place)
cluster.follow(place)
writer = cluster.connect()
must(writer, "SET time_zone = " + ("DEFAULT" if CONTROL else "'+09:00'"))
change = threading.Thread(target=lambda: answers.append(cluster.ask("ALTER TABLE fee ADD UNIQUE once (day, account)")))
change.start()
wait(lambda: answers or cluster.saying("being built"), 20, 0.005)
# These are 14:00 and 16:00 UTC of one day.
inserted = run(
    writer,
    "INSERT INTO fee (id, account, at) VALUES (1, 1, FROM_UNIXTIME(1622556000)), (2, 1, FROM_UNIXTIME(1622563200))",
)
change.join()
cluster.sql("INSERT INTO probe VALUES ()")
cluster.wait_for_the_archive()
status, said = Cluster("restored", PORT + 100).restore(place)
verdict(
    status,
    f"the insert got {inserted or 'OK'}, and the change {answers[0] or 'OK'}; the restore: {said[-300:] if status else 'OK'}",
)
