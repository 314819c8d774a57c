"""GRANT ... TO CURRENT_ROLE gives the role its right on the primary alone. Replicas know no current role. A refusal
counts as gone.
"""

from lib import CONTROL, Cluster, run, verdict

cluster = Cluster().create()
cluster.sql(
    "CREATE TABLE d.t (id INT PRIMARY KEY)",
    "CREATE USER app IDENTIFIED BY 'a'",
    "GRANT ALL ON d.* TO app WITH GRANT OPTION",
    "CREATE ROLE clerk",
    "GRANT clerk TO app",
    user=None,
)
answer = run(
    cluster.connect(user="app", password="a"),
    f"SET ROLE clerk; GRANT SELECT ON d.t TO {'clerk' if CONTROL else 'CURRENT_ROLE'}",
)
holders = [
    cluster.sql("SELECT user FROM mysql.tables_priv WHERE db = 'd'", member=member, user=None) for member in (1, 2, 3)
]
verdict(
    len(set(holders)) > 1,
    f"the GRANT gave {answer or 'OK'}; on the members these hold the right: {[[name for (name,) in it] for it in holders]}",
)
