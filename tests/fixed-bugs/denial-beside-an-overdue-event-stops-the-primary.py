"""A new MariaDB primary disables the events that are overdue. If it denies a `REVOKE` just then, it stops applying the log.

Expected: the statement is denied, and all members go on. The control has no such event.
Each switchover is one chance to meet that moment, so there are several. It is played on request.
"""

from lib import CONTROL, attack, need, run, wait, wait_for


def switch_over(cluster):
    successor = cluster.replicas()[0]
    cluster.make_primary(successor)
    session, answers = cluster.connect(successor), set()

    def is_over():
        answers.add(run(session, "REVOKE clerk FROM ann"))
        return run(session, "SELECT @@event_scheduler") != (("OFF",),)

    need(wait(is_over, 60, pause=0) and 1698 in answers, f"no scheduler, or no denial among {answers}")


def steps(cluster):
    cluster.sql("CREATE ROLE clerk; CREATE USER ann IDENTIFIED BY 'a'; GRANT clerk TO ann", user=None)
    for number in range(8):
        if not CONTROL:
            cluster.sql(
                f"CREATE EVENT e{number} ON SCHEDULE AT NOW() + INTERVAL 1 SECOND ON COMPLETION PRESERVE DO DO 0"
            )
        wait_for("the event", lambda: not cluster.sql("SELECT 1 FROM mysql.event WHERE status = 'ENABLED'", user=None))
        switch_over(cluster)
        if wait(cluster.alarms, 0.5):
            break
    return cluster.harm()


attack(steps, cnf="event_scheduler = ON")
