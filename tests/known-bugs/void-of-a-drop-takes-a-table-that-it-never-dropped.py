"""On MariaDB, the void of a `DROP TABLE IF EXISTS` that names a missing table takes the payments of a later table of that name.

Expected: they stay, since the statement did nothing to that name. The control does not name it. It is played on request.
"""

from lib import CONTROL, verdict, with_probe
from voiding import void_the_first

cluster = with_probe()
cluster.sql("CREATE TABLE draft (id INT PRIMARY KEY)")
named = void_the_first(
    cluster,
    "DROP TABLE IF EXISTS draft" + ("" if CONTROL else ", payment"),
    "CREATE TABLE payment (id INT PRIMARY KEY)",
    "INSERT INTO payment VALUES (1)",
)
left = cluster.ask("SELECT id FROM payment")
verdict(left != ((1,),), f"the void took the positions {named}, and a read of the payment gives {left}")
