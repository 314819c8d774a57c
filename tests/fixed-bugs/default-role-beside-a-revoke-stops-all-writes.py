"""On MariaDB, a `SET DEFAULT ROLE` that waits behind the loss of that role succeeds on the primary alone, and all writes stop.

Expected: it fails, and the members go on. A statement that follows such a loss in its own session must not be refused.
The control sends one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, attack, failed, must, run

LOSSES = ["REVOKE clerk FROM ann", "DROP ROLE clerk", "CREATE OR REPLACE ROLE clerk"]
GRANT = "CREATE ROLE IF NOT EXISTS clerk; GRANT clerk TO ann"
DEFAULT = "SET DEFAULT ROLE clerk FOR ann"


def steps(cluster):
    one, other = cluster.connect(user=None), cluster.connect(user=None)
    must(one, "CREATE USER ann IDENTIFIED BY 'a'", GRANT, f"PREPARE again FROM '{DEFAULT}'")
    in_turn = f"{LOSSES[0]}; {GRANT}; {DEFAULT}; {LOSSES[0]}; {GRANT}; EXECUTE again"
    must(one, in_turn, f"BEGIN NOT ATOMIC {in_turn}; END")
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        for loss in LOSSES * 10:
            if failed(run(one, GRANT)):
                return cluster.harm() or run.message
            print(list(pool.map(run, [one, other], [loss, DEFAULT])))
    return cluster.harm()


attack(steps)
