"""On PostgreSQL, the ID of a payment that was declined, and changed no row, reads `committed`.

An account has 100. Two clients each take an ID and send `UPDATE account SET balance = balance - 80 WHERE id = 1 AND balance >= 80`.
The second waits for the first one's lock, and then matches no row. Its client has lost the answer, and looks the ID up.

Expected: `aborted`, since "a transaction that writes nothing ... reads `aborted`". MariaDB and the row store say so.
What happens: both IDs read `committed` on every member, so clients are told that 160 was paid. The balance fell by 80.
With `control` the second payment comes after the first has committed. The case `locking` reads FOR UPDATE, declines, and commits.

More cases: locking
"""

import time

from lib import CONTROL, need, sys, verdict
from postgres import Postgres

PAY = "UPDATE account SET balance = balance - 80 WHERE id = 1 AND balance >= 80"
cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT)", "INSERT INTO account VALUES (1, 100)")
first, second = cluster.connect(), cluster.connect()
ids = [it.execute("SELECT synod_txn_id()").fetchone()[0] for it in (first, second)]
first.execute("BEGIN"), first.execute(PAY)
is_locking = "locking" in sys.argv and not CONTROL
if CONTROL or is_locking:
    first.execute("COMMIT")
request = f"BEGIN; SELECT balance FROM account WHERE id = 1 FOR UPDATE; {PAY}; COMMIT" if is_locking else PAY
second.pgconn.send_query(request.encode()), second.pgconn.flush()
time.sleep(1)
first.execute("COMMIT")
time.sleep(1)
second.pgconn.finish()  # The answer is never read.

said = {m: [cluster.sql(f"SELECT synod_txn_status('{it}')", member=m)[0][0] for it in ids] for m in cluster.members}
balance = cluster.sql("SELECT balance FROM account")[0][0]
need(
    balance == 20 and all(it[0] == "committed" for it in said.values()), f"the first payment: {said}, balance {balance}"
)
verdict(
    any(it[1] == "committed" for it in said.values()), f"two payments of 80 from 100 left {balance}; members say {said}"
)
