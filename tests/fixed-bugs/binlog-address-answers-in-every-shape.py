"""The binlog address gives one position however it is asked, also in the first moments of an epoch, or else an error."""

from clientkit import send_together
from lib import Cluster, must, run, verdict, wait_for

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "INSERT INTO payment VALUES (1)")
cluster.sql("CREATE PROCEDURE both_ends() BEGIN SELECT MIN(id) FROM payment; SELECT MAX(id) FROM payment; END")
cluster.sql("CREATE PROCEDURE place() SELECT @@gtid_binlog_pos")
wrong = []


def last_result(session, sql):
    cursor = session.cursor()
    cursor.execute(sql)
    rows = cursor.fetchall()
    while cursor.nextset():
        rows = cursor.fetchall() or rows
    return rows


def check():
    reader = cluster.connect(20, timeout=30)
    ((file, offset, _, _),) = must(reader, "SHOW MASTER STATUS")
    ((gtid,),) = must(reader, f"SELECT BINLOG_GTID_POS('{file}', {offset})")
    assert gtid.endswith(f"-{cluster.head()}"), gtid
    snapshot = (("Binlog_snapshot_file", file), ("Binlog_snapshot_position", str(offset)))
    for sql, expected in {
        "SELECT @@GLOBAL.gtid_current_pos, @@server_id -- why": ((gtid, int(gtid.split("-")[1])),),
        "SELECT CONCAT('at ', @@`gtid_binlog_state`), COUNT(*) > 0 FROM payment": ((f"at {gtid}", 1),),
        "SET @at = @@gtid_binlog_pos; SELECT @at": ((gtid,),),
        "CALL both_ends(); START TRANSACTION WITH CONSISTENT SNAPSHOT; SHOW BINLOG STATUS": ((file, offset, "", ""),),
        "SHOW LOCAL VARIABLES LIKE 'gtid_binlog_pos' # why": (("gtid_binlog_pos", gtid),),
        "COMMIT; SHOW VARIABLES WHERE Variable_name IN ('log_bin')": (("log_bin", "ON"),),
        "CALL d.place()": (("unknown",),),
        "SELECT MAX(variable_value) FROM information_schema.global_variables WHERE variable_name LIKE 'gtid_b%'": (
            ("unknown",),
        ),
        "SHOW STATUS LIKE 'binlog_snapshot_%'": snapshot,
        "SHOW GLOBAL STATUS LIKE '%snapshot_position'": snapshot[1:],
    }.items():
        if (got := last_result(reader, sql)) != expected:
            wrong.append((sql, got, expected))
    hidden = "EXECUTE IMMEDIATE 'SELECT @@gtid_binlog_pos'"
    answers = send_together(reader, "SELECT SLEEP(0.1)", hidden, "SELECT missing", "SELECT @@gtid_binlog_pos")
    if answers != [((0,),), 1235, 1054, ((gtid,),)] or run(reader, "SELECT 7") != ((7,),):
        wrong.append(answers)


check()
cluster.crash(1)
cluster.start(1)
wait_for("a primary", lambda: cluster.sql("SHOW MASTER STATUS", member=20))
check()
cluster.sql("INSERT INTO payment VALUES (2)")
check()
verdict(wrong, wrong or "each answer was right")
