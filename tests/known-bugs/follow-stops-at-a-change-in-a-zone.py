"""`synod follow` stops at an `ALTER TABLE` that a session with its own `time_zone` has sent to the old server.

The table has a key on a virtual column that reads a `TIMESTAMP`. The cluster's refusal asks for another zone, but the statement
has run already. In the case `setting` the change has a `SET STATEMENT` that the cluster refuses.
Expected: the cut-over succeeds. With `control` the session keeps the server's settings.
It is played on request.

More cases: setting
"""

import sys

from lib import CONTROL, must, verdict
from moving import OldMariaDB

old = OldMariaDB()
old.sql(
    "CREATE TABLE d.fee (id INT PRIMARY KEY, at TIMESTAMP NULL, day DATE AS (DATE(at)), KEY (day))",
    "INSERT d.fee (id, at) VALUES (1, '2020-01-01 12:00')",
)
cluster = old.adopt()
setting = "SET STATEMENT div_precision_increment = 8 FOR" if "setting" in sys.argv else "SET time_zone = '+02:00';"
change = "ALTER TABLE fee ADD due DATETIME DEFAULT NOW()"
must(old.login(), change if CONTROL else f"{setting} {change}")
status, said = old.cut_over(40)
verdict(status, said[said.find("error") :] if status else "the cut-over succeeded")
