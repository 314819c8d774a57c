"""Sessions on MariaDB that are about to send a statement, in each protocol, at each isolation level and at each stage of a transaction."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from lib import need
from wire import Wire, error_of

LEVELS = ["READ UNCOMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
OTHER = "CREATE TABLE other (id BIGINT PRIMARY KEY)"
# None of these takes a snapshot that lasts. The last is left out at the level at which it would.
OPENINGS = [
    "DO 0",
    "BEGIN",
    "SET autocommit = 0",
    "BEGIN; SELECT * FROM other WHERE id = 0; COMMIT AND CHAIN",
    "BEGIN; SELECT * FROM other WHERE id = 0",
]


class Shape:
    def __init__(self, port, level, opening, sql, is_binary):
        self.name, self.sql = f"{level} | {opening} | {'prepared ' * is_binary}{sql}", sql
        self.session = Wire(port, timeout=90)
        opened = self.session.query(f"SET SESSION TRANSACTION ISOLATION LEVEL {level}; {opening}")
        need(not error_of(opened), f"{self.name}: {opened}")
        self.statement = is_binary and self.session.prepare(sql)
        need(isinstance(self.statement, int), f"{self.name}: {self.statement}")

    def ask(self):
        with self.session.socket, self.session.file:
            return self.name, self.session.execute(self.statement) if self.statement else self.session.query(self.sql)


def ready(port, statements, openings=OPENINGS, levels=LEVELS):
    kinds = [
        (level, opening, sql, is_binary)
        for level, opening, sql, is_binary in itertools.product(levels, openings, statements, (False, True))
        if not (is_binary and ";" in sql) and (level, opening) != ("REPEATABLE READ", OPENINGS[-1])
    ]
    return list(ThreadPoolExecutor(8).map(lambda kind: Shape(port, *kind), kinds))


def ask_all(shapes):
    """Sends all at once. The result waits for each name and answer."""
    return ThreadPoolExecutor(len(shapes)).map(Shape.ask, shapes)
