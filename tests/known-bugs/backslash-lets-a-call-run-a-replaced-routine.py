"""Under `NO_BACKSLASH_ESCAPES`, a strong `CALL` on a MariaDB replica runs a procedure's former body.

A string that ends in a backslash comes before it in its request. In the control that string ends in a slash.
"""

from lagging import ask_behind
from lib import CONTROL, verdict

FEE = "CREATE OR REPLACE PROCEDURE fee() SELECT {} FROM account WHERE id = 1"
folder = "C:/" if CONTROL else "C:\\"
session = ["SET sql_mode = 'NO_BACKSLASH_ESCAPES'", "CALL fee()"]
answer = ask_behind(FEE.format(7), f"SET @folder = '{folder}'; CALL fee()", [FEE.format(3)], session)
verdict(answer == ((3,),), f"the fee of 7 was acknowledged, and the call gave {answer}")
