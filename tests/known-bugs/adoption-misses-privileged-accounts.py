"""Adoption names the accounts that could bypass the log, but not one that has SUPER through a role. That account then
changes a row on a replica alone.
"""

from lib import CONTROL, Cluster, Stock, run, succeed, verdict

old = Stock("old")
old.sql(
    "CREATE DATABASE d",
    "CREATE TABLE d.t (id INT PRIMARY KEY, balance INT)",
    "INSERT d.t VALUES (1, 100)",
    "CREATE ROLE boss",
    "CREATE USER webshop IDENTIFIED BY 'w'",
    f"GRANT ALL ON *.* TO {'webshop' if CONTROL else 'boss'}",
    "GRANT boss TO webshop",
    "SET DEFAULT ROLE boss FOR webshop",
)
backup = old.backup("backup")
old.stop()
cluster = Cluster()
said = succeed(cluster.adopt(backup))
replica = min({1, 2, 3} - {cluster.primary()})
run(
    cluster.connect(replica, user="webshop", password="w"),
    "SET wsrep_on = OFF, sql_log_bin = OFF; UPDATE t SET balance = 0",
)
balances = [cluster.sql("SELECT balance FROM t", member=member)[0][0] for member in (1, 2, 3)]
is_named = "webshop" in said or "boss" in said
verdict(
    not is_named and len(set(balances)) > 1,
    f"the account is {'' if is_named else 'not '}named, and has left the members with {balances}",
)
