"""During an upgrade, a `DROP DATABASE` drops one table and fails at a foreign key of the next. One member still has the earlier build.
The control drops nothing.

`OLD_SYNOD` must name a build of da5c29de, so `run` leaves this script out.
"""

import os
import signal

import lib
from lib import CONTROL, Cluster, need, verdict

new, old = lib.SYNOD, os.path.realpath(need(os.environ.get("OLD_SYNOD"), "OLD_SYNOD is not set"))
lib.SYNOD = old
cluster = Cluster().create()
cluster.sql(
    "CREATE DATABASE shop COLLATE latin1_bin",
    "CREATE TABLE shop.a (id INT PRIMARY KEY); CREATE TABLE shop.parent (id INT PRIMARY KEY)",
    "CREATE TABLE child (id INT PRIMARY KEY REFERENCES shop.parent (id))",
)
lib.SYNOD = new
for member in (1, 2):
    cluster.kill(f"m{member}/log", signal.SIGTERM)
    cluster.start(member, parts=["log"])
    cluster.restart(member)
cluster.make_primary(1)
need(CONTROL or cluster.ask("DROP DATABASE shop", member=1) == 1451, "the statement did not fail at the key")
cluster.catch_up(3)
cluster.restart(3)
query = "SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = 'shop'"
collations = [cluster.sql(query, member=member)[0][0] for member in cluster.members]
verdict(len(set(collations)) > 1, f"the members' collations are {collations}")
