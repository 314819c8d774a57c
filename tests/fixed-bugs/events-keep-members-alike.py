"""Events that fail, set variables or get a new schedule leave all members alike, and so do grants to several accounts.

  ending    one-time events end in several ways. Each is dropped, and only work that did not fail is committed
  again     events get a new schedule in latin1, with a new name, or after their last run
  stored    a procedure alters an event, and is called again in later requests
  grants    a GRANT to several accounts is refused only if it might be denied halfway

Expected: that. What happened: each made members differ, or stopped them.
"""

from lib import failed, verdict, wait_for, with_probe

EVENTS = "SELECT event_name, event_definition, status, character_set_client FROM information_schema.events ORDER BY 1"


def expect(case, found, wanted, *queries):
    if harm := cluster.harm(*queries) or (found != wanted and f"found {found}, and not {wanted}"):
        verdict(True, f"{case}: {harm}")


cluster = with_probe(cnf="event_scheduler = ON")
cluster.sql("CREATE TABLE paid (id INT PRIMARY KEY)")
bodies = [
    "START TRANSACTION; INSERT paid VALUES (1)",
    "START TRANSACTION; INSERT paid VALUES (2); INSERT paid VALUES (2); COMMIT",
    "SET div_precision_increment = 9; INSERT paid VALUES (3)",
    "SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 1205",
    "SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 1142",
    "START TRANSACTION; SELECT COUNT(*) FROM probe INTO @n",
    "CREATE TABLE copy SELECT * FROM probe",
]
cluster.sql(
    *[f"CREATE EVENT e{n} ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO BEGIN {it}; END" for n, it in enumerate(bodies)]
)
wait_for("the events", lambda: cluster.alarms() or cluster.ask("SHOW EVENTS") == ())
expect("ending", cluster.ask("SELECT id FROM paid"), ((1,), (3,)), EVENTS)

cluster.sql(
    "CREATE EVENT again ON SCHEDULE AT NOW() + INTERVAL 1 SECOND ON COMPLETION PRESERVE DO INSERT paid VALUES (4)",
    "CREATE EVENT `gebühr` ON SCHEDULE EVERY 1 DAY DO DO 'ü'",
    "ALTER EVENT d.`gebühr` ON SCHEDULE EVERY 2 DAY RENAME TO `fé` COMMENT 'enable' -- daily",
    charset="latin1",
)
wait_for("its run", lambda: cluster.sql("SELECT 1 FROM paid WHERE id = 4"))
cluster.sql("SET sql_mode = ANSI", 'ALTER EVENT "again" ON SCHEDULE EVERY 1 DAY DO DO 1')
expect(
    "again",
    cluster.sql(EVENTS),
    (("again", "DO 1", "DISABLED", "utf8mb4"), ("fé", "DO 'ü'", "ENABLED", "latin1")),
    EVENTS,
)

cluster.sql(f"CREATE PROCEDURE pause() BEGIN DO '{'x' * 40000}'; ALTER EVENT again DISABLE COMMENT 'paused'; END")
calls = ["CALL pause()", f"DO '{'y' * 60000}'"] * 4
expect("stored", cluster.script(*calls), [()] * len(calls), EVENTS)

cluster.sql("CREATE USER tenant IDENTIFIED BY 't', a, b; GRANT ALL ON d.* TO tenant WITH GRANT OPTION", user=None)
cluster.sql("CREATE ROLE r WITH ADMIN tenant", "GRANT INSERT ON d.* TO a, c IDENTIFIED BY 'c'", user=None)
grants = ["SELECT ON d.* TO a, b", "r TO a, b", "UPDATE ON d.* TO a, PUBLIC", "r TO c, e IDENTIFIED BY 'e'"]
grants += ["DELETE ON d.* TO a, b IDENTIFIED BY 'b'", "DROP ON paid TO a, nobody"]
statements = [f"GRANT {it}" for it in grants] + ["SET sql_mode = ''", "GRANT ALTER ON d.* TO a, nobody"]
answers = [it if failed(it) else 0 for it in cluster.script(*statements, user="tenant", password="t")]
expect("grants", answers, [0, 0, 1235, 1235, 1235, 1180, 0, 1235])
verdict(False, "no harm seen")
