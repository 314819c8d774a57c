"""On MariaDB a handler for `SQLSTATE '45000'` misses a function's signal under a `DO`, so a call fails that a stock server runs.

The error is raised again with the state HY000. With `control` the function is called by `SET`.
"""

from lib import CONTROL, Cluster, failed, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE FUNCTION bonus() RETURNS INT BEGIN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'no bonus'; RETURN 1; END",
    f"""CREATE PROCEDURE pay() BEGIN DECLARE CONTINUE HANDLER FOR SQLSTATE '45000' BEGIN END;
        {"SET @x =" if CONTROL else "DO"} bonus(); SELECT 'paid'; END""",
)
answer = cluster.ask("CALL pay()")
state = cluster.ask(
    """BEGIN NOT ATOMIC DECLARE EXIT HANDLER FOR SQLSTATE '45000' SELECT 'kept';
       BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION RESIGNAL; DO bonus(); END; END"""
)
verdict(failed(answer) or (failed(state) and not CONTROL), f"the call gives {answer}, and a RESIGNAL {state}")
