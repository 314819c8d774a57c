"""Indexes that MariaDB builds while the clients write to their tables, and a fault in the middle of each."""

import functools
import time

from faults import together
from hostile import depose
from scenes import hostile

BUILDS = [
    ("big", "ADD INDEX {} (gen, pad)"),
    ("big", "ADD INDEX {} (gen), FORCE"),
    ("lists", "ADD INDEX {} (v(20)), FORCE"),
]


def build(s, e, change, harm):
    """Takes no ID first, since the statement would then hold up all writes."""
    table, clause = change
    index, session, answers = f"built{s.n}", s.open(timeout=90), []
    session.query("SET max_statement_time = 60")  # which has a small table built too
    sql = f"ALTER TABLE test.{table} {clause.format(index)}"
    delay = e.dice.uniform(0.05, 1.5 if table == "big" else 0.4)
    together([lambda: answers.append(s.send(session, sql)), lambda: (time.sleep(delay), harm())])
    s.note("D94", "whether a build is refused as unsupported", dict(answer=answers == [1235]), [False])
    s.recover(e)
    exists = f"SELECT COUNT(DISTINCT table_name) FROM information_schema.statistics WHERE table_schema = 'test' AND index_name = '{index}'"
    s.look("B3 D12 D94", f"an index whose build got {answers[0]}", exists, s.outcomes(answers[0], [[1]], [[0]]))
    if table == "big" and s.read(e.P.id, exists) == [[1]]:
        total = "(SELECT CONCAT(COUNT(*), ' ', SUM(gen * id)) FROM test.big FORCE INDEX ({}) WHERE gen >= 0)".format
        s.look("B3 D94", "whether the new index has the rows", f"SELECT {total(index)} = {total('PRIMARY')}", [[[1]]])
    s.must(f"ALTER TABLE test.{table} DROP INDEX IF EXISTS {index}")


@hostile()
def builds(s, e):
    for change in BUILDS:
        build(s, e, change, lambda: None)


@hostile()
def failovers_in_builds(s, e):
    for how, change in zip(("kill", "cut off", "switchover"), e.dice.sample(BUILDS, 3)):
        build(s, e, change, functools.partial(depose, e, how))


@hostile()
def crashes_in_builds(s, e):
    harms = (lambda: (e.A.stop("store"), e.A.start()), lambda: (e.cut_power(e.all), e.each("boot")))
    for harm, change in zip(harms, e.dice.sample(BUILDS, 2)):
        build(s, e, change, harm)
