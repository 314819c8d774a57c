"""A default that calls synod_role() gains a CAST with each ALTER TABLE, until the table can no longer be altered."""

from lib import CONTROL, attack, failed, run


def check(cluster):
    cluster.sql(
        f"CREATE TABLE t (id INT PRIMARY KEY, role VARCHAR(20) DEFAULT ({'USER' if CONTROL else 'synod_role'}()))"
    )
    with cluster.connect() as session:
        for n in range(500):
            if failed(answer := run(session, f"ALTER TABLE t COMMENT '{n}'")):
                return f"ALTER number {n + 1} gave {answer}"


attack(check)
