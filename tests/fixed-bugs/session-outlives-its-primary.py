"""On MariaDB, a session that was opened on the primary goes on answering once that member is a replica.

Many sessions with `wsrep_sync_wait = 0` ask for their role and a row, while the primary is frozen, replaced and woken.

Expected: each says `primary` until it is closed (guarantees 11 and 26). Happens: some say `replica`, and show the next epoch's row.
In the control the sessions keep strong reads. It is played on request.
"""

from lib import *
from wire import Wire, error_of

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
ASK, wrong = b"\3SELECT synod_role(), balance FROM account WHERE id = 1", []
for turn in range(1, 7):
    old, others = cluster.roles()
    sessions = [Wire(cluster.port + old) for _ in range(200)]
    for it in sessions:
        need(
            it.query(f"SET wsrep_sync_wait = {'DEFAULT' if CONTROL else 0}; SELECT synod_role()")[-1]
            == ("rows", [("primary",)]),
            "no primary",
        )
    cluster.send(f"m{old}/store", signal.SIGSTOP)
    wait_for(
        "a successor",
        lambda: any(not failed(cluster.ask(f"UPDATE account SET balance = {turn} WHERE id = 1", it)) for it in others),
    )
    for it in sessions:
        it.socket.sendall((len(ASK).to_bytes(4, "little") + ASK) * 300)
    cluster.send(f"m{old}/store", signal.SIGCONT)
    for it in sessions:
        for _ in range(300):
            if error_of(answer := it.results()) == 2013:
                break
            wrong += (
                [row for row in answer[0][1] if row[0] != "primary" or row[1] == str(turn)]
                if not error_of(answer)
                else []
            )
        it.close()
    if wrong:
        break
verdict(
    wrong,
    f"in turn {turn}, the former primary's sessions gave {len(wrong)} answers of another role or epoch: {set(wrong)}",
)
