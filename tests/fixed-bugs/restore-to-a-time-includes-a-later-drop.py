"""`restore --time T` has a schema change that had only begun at T, so it lacks rows that clients still read after T (MariaDB).

Steps: back up. Send a mistaken `ALTER TABLE ... DROP COLUMN` that copies its table. While it runs, note the time, and after that read
the column, on the primary. Restore to that time.
Expected: the column is there (D60: "exactly the state at the chosen time", "never rounded").
With `control` the time is noted before the statement is sent.
"""

import datetime

from toolskit import *

now = lambda: datetime.datetime.now(datetime.UTC).isoformat()
cluster = Cluster().create("--lease", "3s")
cluster.follow(PLACE)
cluster.sql(
    "CREATE TABLE account (id INT PRIMARY KEY, balance INT, a CHAR(32), KEY (a))",
    "INSERT account SELECT seq, 100, MD5(seq) FROM seq_1_to_100000",
)
cluster.backup(PLACE)
cluster.sql("UPDATE account SET balance = 600 WHERE id = 1")
primary, replicas = cluster.roles()
reader, moment = cluster.connect(primary), now()
mistake = threading.Thread(
    target=lambda: print(
        cluster.script("SET max_statement_time = 8", "ALTER TABLE account DROP balance, ALGORITHM = COPY")
    )
)
mistake.start()
need(
    wait(lambda: must(reader, "SELECT 1 FROM information_schema.processlist WHERE state LIKE 'copy to%'"), 10, 0.002),
    "the copy was not seen",
)
moment = moment if CONTROL else now()
need(run(reader, "SELECT balance FROM account WHERE id = 1") == ((600,),), "the change was too quick")
mistake.join()
cluster.sql("DELETE FROM account WHERE id = 2")
cluster.wait_for_the_archive()
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(PLACE, "--time", moment)
there = status or restored.up().ask("SELECT balance FROM account WHERE id = 1")
verdict(
    not status and there != ((600,),),
    f"asked for {moment}: {re.findall('Restored up.*', said)}; the balance reads {there}",
)
