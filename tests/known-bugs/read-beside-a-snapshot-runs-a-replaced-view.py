"""On a MariaDB replica, a strong read in a transaction that has a snapshot goes by a view that has been replaced since.

Expected: the new view, or an error, as on one stock server. In the control the transaction has no snapshot yet.
"""

from lagging import ask_behind
from lib import CONTROL, verdict

VIEW = "CREATE OR REPLACE VIEW fee AS SELECT {} FROM account WHERE id = 1"
first = "DO 0" if CONTROL else "SELECT * FROM account"
answer = ask_behind(VIEW.format(7), "SELECT * FROM fee", [VIEW.format(3)], ["BEGIN", first])
verdict(answer == ((3,),), f"the fee of 7 was acknowledged, and the read gave {answer}")
