"""With `log_min_messages = fatal`, a page of the primary's index fails its checksum when a client reads it. That member must be rebuilt, and
payments must go on. The control leaves the setting at its default.
"""

import time

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create(conf="shared_buffers = 1MB\n" + ("" if CONTROL else "log_min_messages = fatal"))
cluster.sql(
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "INSERT INTO account SELECT g, 100 FROM generate_series(1, 3000) g",
    "VACUUM ANALYZE account",
)
[(path,)] = cluster.sql("SELECT pg_relation_filepath('account_pkey')")
cluster.checkpoint_all()
time.sleep(12)  # The scrub that follows each start is over.
cluster.sql(
    "CREATE TABLE other (id text PRIMARY KEY)", "INSERT INTO other SELECT md5(g::text) FROM generate_series(1, 50000) g"
)
primary, _ = cluster.roles()
with open(f"{cluster.data(primary)}/{path}", "r+b") as file:
    file.seek(8192 + 5000)
    file.write(b"damage")
PAY = "UPDATE account SET balance = balance - 1 WHERE id = 1 RETURNING 1"
first = cluster.ask(PAY)
works = wait(lambda: cluster.ask(PAY) == [(1,)], 45, 1)
verdict(
    not works,
    f"first answer: {first}; 45 s later: {cluster.ask(PAY)}; rebuilt: {cluster.gave_up()}; status: {cluster.synod('status').splitlines()[0]}",
)
