"""After `WITH CONSISTENT SNAPSHOT`, a strong session's `SHOW TABLES` on a MariaDB replica misses an acknowledged table.

Expected: it is listed, as on one stock server. In the control a read takes the snapshot.
"""

from lagging import ask_behind
from lib import CONTROL, verdict

session = ["BEGIN", "SELECT * FROM account"] if CONTROL else ["START TRANSACTION WITH CONSISTENT SNAPSHOT"]
answer = ask_behind("CREATE TABLE fresh (id INT PRIMARY KEY)", "SHOW TABLES", session=session)
verdict(answer == (("account",),), f"the table `fresh` was acknowledged, and SHOW TABLES gave {answer}")
