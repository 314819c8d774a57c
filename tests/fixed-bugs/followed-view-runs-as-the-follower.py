"""`synod follow` makes an ordinary user's view with every privilege, and so runs that user's function with them.

The server runs a `DETERMINISTIC` function as it makes a view, to learn a column's type. This one tries to set a global variable.

Expected: the variable stays as it is in the cluster, as it does on the old server. The control's view calls no function.
"""

from lib import CONTROL, must, need, verdict, wait_for
from moving import OldMariaDB

TRACE = "SELECT @@global.init_slave <=> 'trace'"

old = OldMariaDB("--log-bin-trust-function-creators=1")
cluster = old.adopt()
follower = old.follow()
must(
    old.login(),
    """CREATE FUNCTION width() RETURNS INT DETERMINISTIC SQL SECURITY INVOKER BEGIN
       DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; SET GLOBAL init_slave = 'trace'; RETURN 3; END""",
    f"CREATE SQL SECURITY INVOKER VIEW short AS SELECT LEFT('abcdef', {3 if CONTROL else 'width()'}) AS a",
    "CREATE SQL SECURITY INVOKER VIEW nested AS SELECT * FROM (SELECT * FROM short LIMIT 1) AS derived",
    "CREATE TABLE later (id INT PRIMARY KEY)",
)
need(not old.sql(TRACE)[0][0], "the user may set it anyway")
wait_for("the follower", lambda: follower.poll() is not None or cluster.sql("SELECT COUNT(*) FROM later"))
is_set = cluster.sql(TRACE)[0][0]
verdict(is_set or follower.poll() is not None, f"the variable is set: {is_set}; the follower's end: {follower.poll()}")
