"""The options file allows no replication slots and no WAL senders. A member loses its rows. Either the setting is refused or overruled, or the member is rebuilt."""

import re

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create(conf="" if CONTROL else "max_replication_slots = 0\nmax_wal_senders = 0")
cluster.sql("CREATE TABLE payment (id int)", "INSERT INTO payment VALUES (1)")
_, (victim, _) = cluster.roles()
before = cluster.synod("status").splitlines()[0]
cluster.lose_rows(victim)
cluster.start(victim, parts=["store"])
is_back = wait(lambda: cluster.role(victim), 60, 1)
why = re.findall("no checkpoint from.*\n.*", cluster.output(victim))[-1:]
verdict(not is_back, f"before: {before}; member {victim} is {is_back or 'not rebuilt after 60 s'}: {why}")
