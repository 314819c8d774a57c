"""On MariaDB, a snapshot from before a change that is not built silently lacks rows of the changed table.

A transaction takes its snapshot on each member, and first reads `account` after the change. The cases:
`tool`: the manual's `pt-online-schema-change`, with the snapshot taken while it copies. Needs percona-toolkit.
`rename`: the manual's swap by `RENAME TABLE`, of a copy with the same rows.
`exchange`, `drop`: `EXCHANGE PARTITION` with a copy of its rows, and `DROP PARTITION`.

Expected: the rows at the snapshot's position, or an error such as 1412. Happens: a sum that the table never had at that position.
In the control the snapshot is taken after the change.

More cases: rename, exchange, drop
"""

from lib import *

case = next((it for it in sys.argv[3:] if it != "control"), "tool")
cluster = with_probe()
TABLE = "CREATE TABLE {} (id INT PRIMARY KEY, balance INT)"
PARTS = " PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (501), PARTITION b VALUES LESS THAN MAXVALUE)"
cluster.sql(
    TABLE.format("account") + PARTS * (case in ("exchange", "drop")),
    TABLE.format("copy"),
    "INSERT account SELECT seq, 100 FROM seq_1_to_1000",
)
sessions, SUM = [cluster.connect(it) for it in MEMBERS], "SELECT COUNT(*), SUM(balance) FROM account"


def take_snapshots():
    for it in sessions:
        must(it, "BEGIN", "SELECT synod_snapshot()")
    return cluster.sql(SUM)


if case == "tool":
    tool = spawn(
        "tool.out",
        "pt-online-schema-change",
        "--execute",
        "--alter",
        "MODIFY balance BIGINT",
        "--recursion-method",
        "none",
        "--no-version-check",
        "--chunk-size",
        100,
        "--sleep",
        1,
        f"h=127.0.0.1,P={PORT},u=u,p=p,D=d,t=account",
    )
    wait_for("the first chunk", lambda: cluster.sql("SELECT 1 FROM _account_new LIMIT 1"))
truth = CONTROL or take_snapshots()
if case == "tool":
    need(tool.wait(120) == 0, read(f"{WORK}/tool.out"))
else:
    cluster.sql(
        dict(
            rename="INSERT copy SELECT * FROM account; RENAME TABLE account TO old, copy TO account",
            exchange="INSERT copy SELECT * FROM account WHERE id < 501; ALTER TABLE account EXCHANGE PARTITION a WITH TABLE copy",
            drop="ALTER TABLE account DROP PARTITION a",
        )[case]
    )
truth = take_snapshots() if CONTROL else truth
for member in MEMBERS:
    cluster.catch_up(member)
seen = [run(it, SUM) for it in sessions]
verdict(
    any(not failed(it) and it != truth for it in seen),
    f"{case}: at the snapshots' position the table had {truth}, and they show {seen}",
)
