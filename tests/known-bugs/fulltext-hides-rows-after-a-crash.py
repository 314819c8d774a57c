"""On MariaDB, a member that has crashed can lack rows in its FULLTEXT index in two more ways. Both are InnoDB's own.

- `slow` gets a row in a transaction that is open while InnoDB saves the words of later rows. A start reads only the rows
  whose numbers are above the saved one, so the words of this row are lost.
- `dropped` has no such index at the start, so nothing can read its list of deleted documents. New rows get those numbers, and
  the index that is added then hides them.

In the control that transaction commits first, and the index is not dropped.
"""

from lib import CONTROL, Cluster, must, verdict, wait_for

TABLES = ("slow", "dropped")
SAVED = "SELECT VALUE > 0 FROM information_schema.INNODB_FT_CONFIG WHERE `KEY` = 'synced_doc_id'"

cluster = Cluster().create(members=1)
cluster.sql(*[f"CREATE TABLE {table} (id INT PRIMARY KEY, t TEXT, FULLTEXT k (t))" for table in TABLES])
with cluster.connect() as session:
    must(session, "DO 0" if CONTROL else "BEGIN", "INSERT slow SELECT seq, 'fresh' FROM seq_1_to_20")
    cluster.sql("INSERT slow SELECT seq, CONCAT_WS(' ', MD5(seq), MD5(-seq), SHA(seq)) FROM seq_21_to_5000")
    wait_for("InnoDB to save", lambda: cluster.sql("SET GLOBAL innodb_ft_aux_table = 'd/slow'", SAVED, user=None)[0][0])
    must(session, "COMMIT")
cluster.sql("INSERT dropped SELECT seq, 'stale' FROM seq_1_to_20", "DELETE FROM dropped WHERE id > 5")
cluster.sql("DO 0" if CONTROL else "ALTER TABLE dropped DROP KEY k")
cluster.sql("FLUSH LOCAL ENGINE LOGS", user=None)

cluster.kill("m1/store")
cluster.start(1, parts=["store"])
cluster.roles()
cluster.sql("INSERT dropped SELECT seq, 'fresh' FROM seq_21_to_40")
cluster.sql("ALTER TABLE dropped ADD FULLTEXT IF NOT EXISTS k (t)")
search = "SELECT COUNT(*) FROM {} WHERE MATCH (t) AGAINST ('fresh')"
seen = {table: cluster.sql(search.format(table))[0][0] for table in TABLES}
verdict(set(seen.values()) != {20}, f"of 20 rows a search finds {seen}")
