"""On MariaDB, a `CALL` says OK for an absent payment, if a block inside it hides an abort and it then commits implicitly.

The procedure turns `autocommit` off, pays, takes a note in a block that does not mind a failure, and turns `autocommit` on.
A column is added to the accounts while the note waits for a row.

Expected: 1213, as when the note is a procedure of its own: one "that handles such an abort must send `ROLLBACK` itself.
Otherwise its `CALL` gets 1213". Seen: OK, and no payment. The control has no schema change.
In the case `begin` it commits by beginning its next transaction, and in `more` that one has a write.

More cases: begin, more
"""

import sys

from heldnote import pay_while_the_note_waits
from lib import ACCOUNTS, Cluster, failed, verdict

NOTE = "UPDATE note SET seen = seen + 1"
opening, end = "SET autocommit = 0", "SET autocommit = 1"
if "begin" in sys.argv:
    opening, end = "START TRANSACTION", "START TRANSACTION; COMMIT"
if "more" in sys.argv:
    opening, end = "START TRANSACTION", "START TRANSACTION; INSERT note VALUES (2, 0); COMMIT"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE note (id INT PRIMARY KEY, seen INT); INSERT note VALUES (1, 0)",
    f"""CREATE PROCEDURE pay() BEGIN
        {opening};
        UPDATE account SET balance = balance - 30 WHERE id = 1;
        BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; {NOTE}; END;
        {end};
    END""",
)
answers, balance = pay_while_the_note_waits(cluster, NOTE, ["CALL pay()"])
verdict(balance != 70 and not failed(answers[0]), f"the answer was {answers[0]}; the balance is {balance}, of 70")
