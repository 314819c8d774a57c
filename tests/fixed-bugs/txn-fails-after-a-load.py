"""On MariaDB `synod txn` cannot look up the newest payment after a bulk load, and blames the voters.

It downloads the 10,000 records before that payment, whatever their size. Here the load has 200 MB, and the operator's link
carries 100 Mbit a second. Expected: `committed`. With `control` there is no load.
"""

from lib import ACCOUNTS, CONTROL, PORT, Cluster, Link, must, need, read, verdict, write

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS, "CREATE TABLE scan (id SERIAL PRIMARY KEY, body BLOB)")
cluster.sql("DO 0", *["INSERT scan (body) SELECT RANDOM_BYTES(1000) FROM seq_1_to_1000"] * (0 if CONTROL else 200))
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    must(session, "UPDATE account SET balance = 70 WHERE id = 1")
Link(PORT + 50, PORT + 11).bytes_per_second = 12.5e6
admin = read(f"{cluster.dir}/admin.toml")
need(f':{PORT + 11}"' in admin, "admin.toml has an unexpected form")
write(f"{cluster.dir}/admin.toml", admin.replace(f':{PORT + 11}"', f':{PORT + 50}"'))
said = cluster.operator("txn", txn)
verdict(said != "committed", f"the command says: {said}")
