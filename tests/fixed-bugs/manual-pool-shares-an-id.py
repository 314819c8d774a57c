"""In a pool that keeps autocommit off, the ID of a payment that was given up before its first table goes to the next payment.

Connector/J sends nothing for `rollback()` unless the last answer has shown an open transaction. Needs a JDK.
Expected: the first ID reads `aborted`, and the second `committed`. With `control` the text `ROLLBACK` is sent.

More cases: mariadb
"""

import re
import sys

from clientkit import with_the_java_example
from lib import CONTROL, Cluster, verdict

cluster = Cluster().create("--lease", "3s", engine="mariadb" if "mariadb" in sys.argv else "rowstore", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
ASK = 'System.out.println("ID " + Commits.ask(link, "SELECT synod_txn_id()"));'
GIVE_UP = 'Commits.ask(link, "ROLLBACK");' if CONTROL else "link.rollback();"
body = f"""var link = DriverManager.getConnection(url);
    link.setAutoCommit(false);
    {ASK} {GIVE_UP}
    {ASK} Commits.ask(link, "SELECT 1"); {GIVE_UP}
    {ASK} Commits.ask(link, "INSERT INTO payment VALUES (2)"); link.commit();"""
ids = re.findall(r"ID (\S+)", with_the_java_example(cluster, body))
said = [cluster.sql(f"SELECT synod_txn_status('{it}')")[0][0] for it in ids]
verdict(said != ["aborted", "aborted", "committed"], f"two attempts were given up and one was made; {ids} read {said}")
