"""The SQL that the clients send.

Every transaction appends its own number to two of the four lists of one window, so the lists say what was committed, and
in which order. Its other statements are plain enough for SQLite, on which check.py replays them in the order of the log.
"""

import itertools
import random

import workload_postgres as postgres
from dialects import DIALECTS

KEYS, WRITES_A_WINDOW, BIG_ROWS, BLOCK = 4, 60, 100_000, 5000
GHOST = 10**9  # added to a number that is appended and then rolled back
GATE = "SELECT * FROM gate WHERE id = 1 FOR UPDATE"  # a row that one client keeps locked


def tables(engine):
    """Those that are replayed. Eight accounts, one of them hot, and a table for large transactions."""
    yield "CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL)"
    yield "INSERT INTO accounts VALUES " + ",".join(f"({n}, 50)" for n in range(8))
    yield "CREATE TABLE big (id INT PRIMARY KEY, gen INT NOT NULL, pad VARCHAR(300) NOT NULL)"
    for first in range(0, BIG_ROWS, BLOCK):
        yield "INSERT INTO big VALUES " + ",".join(f"({n},0,'{n:0>200}')" for n in range(first, first + BLOCK))
    if engine != "rowstore":
        yield "CREATE TABLE parent (id INT PRIMARY KEY, code INT UNIQUE, op INT)"
        yield (
            "CREATE TABLE child (id INT PRIMARY KEY, parent INT,"
            " FOREIGN KEY (parent) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE)"
        )
        yield (
            "CREATE TABLE note (id INT PRIMARY KEY, code INT, child INT, FOREIGN KEY (child) REFERENCES child (id) ON DELETE SET NULL,"
            " FOREIGN KEY (code) REFERENCES parent (code) ON DELETE SET NULL ON UPDATE SET NULL)"
        )
        yield "CREATE TABLE audit (id INT PRIMARY KEY, code INT)"
    if engine == "postgres":
        yield from postgres.TRIGGERS
    if engine == "mariadb":
        yield "CREATE TRIGGER changed AFTER UPDATE ON parent FOR EACH ROW BEGIN INSERT INTO audit VALUES (NEW.op, OLD.code); END"
        yield "CREATE TRIGGER gone AFTER DELETE ON parent FOR EACH ROW BEGIN DELETE FROM audit WHERE id = OLD.op; END"


def others(engine, keys):
    yield "CREATE TABLE lists (k INT PRIMARY KEY, v TEXT NOT NULL)"
    for first in range(0, keys, BLOCK):
        yield "INSERT INTO lists VALUES " + ",".join(f"({k},'')" for k in range(first, first + BLOCK))
    for name in "ddl", "side":
        yield f"CREATE {'SCHEMA' if engine == 'postgres' else 'DATABASE'} {name}"
    yield "CREATE TABLE gate (id INT PRIMARY KEY)"
    yield "INSERT INTO gate VALUES (1)"
    if engine == "postgres":
        yield from postgres.PROGRAMS
    if engine == "mariadb":
        yield "CREATE SEQUENCE numbers NOCACHE"
        yield "CREATE TABLE failures (op INT PRIMARY KEY)"
        yield "CREATE PROCEDURE append(op INT, a INT) UPDATE lists SET v = CONCAT(v, op, ',') WHERE k = a"
        yield """CREATE PROCEDURE pay(op INT, a INT, b INT, way TEXT) BEGIN
            DECLARE EXIT HANDLER FOR 1644 BEGIN
                ROLLBACK;
                IF way = 'call notes' THEN INSERT INTO failures VALUES (op); RESIGNAL;
                ELSE START TRANSACTION; CALL append(op, a); CALL append(op, b); COMMIT; END IF;
            END;
            START TRANSACTION; CALL append(op, a);
            IF way <> 'call pays' THEN SIGNAL SQLSTATE '45000'; END IF;
            CALL append(op, b); COMMIT;
        END"""


def probes(engine):
    """Queries that readers add to a snapshot."""
    return (
        [["SELECT SUM(balance), SUM(balance * id), MIN(balance) FROM accounts"]] * 10
        + [[f"SELECT MIN(gen), MAX(gen), COUNT(*) FROM big WHERE id < {BLOCK}"]]
        + [
            [
                "SELECT COUNT(*), SUM(id * code) FROM parent",
                "SELECT COUNT(*), SUM(id * parent) FROM child",
                "SELECT COUNT(*), SUM(code), SUM(child) FROM note",
                "SELECT COUNT(*), SUM(code) FROM audit",
            ]
        ]
        * 10
        * (engine != "rowstore")
    )


def final_probes(engine):
    return (
        ["SELECT id, balance FROM accounts ORDER BY id"]
        + [f"SELECT MIN(gen), MAX(gen), COUNT(*) FROM big WHERE id {it} {BLOCK}" for it in ("<", ">=")]
        + [
            f"SELECT {columns} FROM {table} ORDER BY id"
            for table, columns in dict(
                parent="id, code, op", child="id, parent", note="id, code, child", audit="id, code"
            ).items()
            if engine != "rowstore"
        ]
    )


def shapes(engine):
    both = ["one statement", "one request", "one request", "then a read", "one by one", "read first", "rolled back"]
    programs = ["savepoints", "savepoints", "call inside", "call pays", "call notes", "call retries"]
    own = dict(
        rowstore=["ignores errors"],
        mariadb=[*programs, "release", "sequence"],
        postgres=[*programs, "sequence", "ignores errors"],
    )
    return both + own[engine]


def append(op, key):
    return f"UPDATE lists SET v = CONCAT(v, '{op},') WHERE k = {key}"


def business(op, engine, has_parents=True):
    """What a transaction does besides its lists."""
    (p, q), amount = random.sample(range(1, 8), 2), random.randint(1, 40)
    add = "UPDATE accounts SET balance = balance + {} WHERE id = {}".format
    take = f"UPDATE accounts SET balance = balance - {amount} WHERE id = 0 AND balance >= {amount}"
    grow = [
        f"INSERT IGNORE INTO parent VALUES ({p}, {op}, 0)",
        f"INSERT INTO child (id, parent) VALUES ({op}, {p})",
        f"INSERT INTO note (id, code, child) SELECT {op}, code, {op} FROM parent WHERE id = {p}",
    ]
    statements = random.choice(
        [[], [add(-amount, p), add(amount, q)], [add(amount, 0), add(-amount, p)], [take], [take]]
        + [
            grow,
            grow,
            grow,
            [f"UPDATE parent SET code = {op}, op = {op} WHERE id = {p}"],
            [f"DELETE FROM parent WHERE id = {p}"],
            [f"DELETE FROM parent WHERE id = {q}", f"UPDATE parent SET id = {q}, op = {op} WHERE id = {p}"],
            ["DELETE FROM note WHERE code IS NULL AND child IS NULL"],
        ]
        * (has_parents and engine != "rowstore")
    )
    return postgres.serial(statements) if engine == "postgres" else statements


def transaction(shape, op, keys, engine, victim):
    """Its statements, of which the last commits."""
    first, second = (append(op, key) for key in keys)
    if shape == "one statement":
        return [f"UPDATE lists SET v = CONCAT(v, '{op},') WHERE k IN ({keys[0]}, {keys[1]})"]
    if shape in ("call pays", "call notes", "call retries"):
        return [f"CALL pay({op}, {keys[0]}, {keys[1]}, '{shape}')"]
    if shape == "read first" and engine == "postgres":  # No lock would make its snapshot of the parents new.
        return [DIALECTS[engine].begin_snapshot, first, *business(op, engine, has_parents=False), second, "COMMIT"]
    body = [first, *business(op, engine), second]
    if shape == "savepoints":
        undone = ["SAVEPOINT a", append(op + GHOST, keys[0]), "SAVEPOINT b", *business(op + GHOST, engine)]
        undone += random.choice([[], ["ROLLBACK TO b"], ["RELEASE SAVEPOINT b"]]) + ["ROLLBACK TO a"]
        cut = random.randint(0, len(body))
        body[cut:cut] = undone
    if shape == "call inside":
        body[0] = f"CALL append({op}, {keys[0]})"
    if shape == "kill inside":
        body.insert(1, DIALECTS[engine].cancel.format(victim))
    if shape == "retry":
        limits = ["SET STATEMENT max_statement_time = 0.02 FOR {}", "{} NOWAIT"]
        limits = dict(mariadb=limits, postgres=limits[1:], rowstore=["{}"])[engine]
        body = [first, random.choice(limits).format(GATE), second]
    if shape == "sequence":
        body.insert(1, "SELECT nextval('numbers')" if engine == "postgres" else "SELECT NEXTVAL(numbers)")
    if shape in ("large", "largest"):
        body = [f"UPDATE big SET gen = {op} WHERE id < {BLOCK if shape == 'large' else BIG_ROWS - 2}", first, second]
    if shape == "kill inside" and op % 2:
        return ["BEGIN", *body, "ROLLBACK"]
    return ["BEGIN", *body, {"rolled back": "ROLLBACK", "release": "COMMIT RELEASE"}.get(shape, "COMMIT")]


def schema_changes(engine):
    """(statement, objects that it adds, objects that it removes, a query that must work from then on)"""
    return postgres.schema_changes() if engine == "postgres" else mysql_schema_changes(engine == "mariadb")


def mysql_schema_changes(mariadb):
    for n in itertools.count():
        a, b, c = (f"{x}{n}" for x in "abc")
        table = lambda name, origin: f"table {name} {origin}" if mariadb else f"table {name}"
        for t in a, b, c:
            yield (
                f"CREATE TABLE ddl.{t} (k INT PRIMARY KEY, v INT) COMMENT '{t}'",
                [table(t, t)],
                [],
                t == a and f"SELECT v FROM ddl.{a}",
            )
        if not mariadb:
            yield f"DROP TABLE ddl.{b}, ddl.{c}", [], [table(b, b), table(c, c)], None
            continue
        yield f"ALTER TABLE accounts ADD x{n} INT DEFAULT {n}, ALGORITHM = COPY", [f"column accounts x{n}"], [], None
        yield f"ALTER TABLE child ADD x{n} INT, ADD INDEX i{n} (x{n})", [f"column child x{n}", f"index i{n}"], [], None
        yield (
            f"RENAME TABLE ddl.{a} TO ddl.swap, ddl.{b} TO ddl.{a}, ddl.swap TO ddl.{b}",
            [table(a, b), table(b, a)],
            [table(a, a), table(b, b)],
            None,
        )
        yield f"ALTER TABLE ddl.{a} ADD x{n} INT", [f"column {a} x{n}"], [], f"SELECT x{n} FROM ddl.{a}"
        yield f"CREATE VIEW ddl.w{n} AS SELECT k FROM ddl.{a}", [table(f"w{n}", "VIEW")], [], f"SELECT k FROM ddl.w{n}"
        yield f"CREATE TRIGGER g{n} BEFORE UPDATE ON accounts FOR EACH ROW SET @seen = {n}", [f"trigger g{n}"], [], None
        yield (
            f"CREATE FUNCTION ddl.f{n}() RETURNS INT DETERMINISTIC RETURN {n}",
            [f"routine f{n}"],
            [],
            f"SELECT ddl.f{n}()",
        )
        yield f"ALTER TABLE ddl.{a} ADD CONSTRAINT k{n} FOREIGN KEY (v) REFERENCES ddl.{a} (k)", [f"key k{n}"], [], None
        yield f"CREATE DATABASE ddl_{n} CHARACTER SET latin1", [f"database ddl_{n} latin1"], [], None
        yield f"DROP TABLE ddl.{b}, ddl.{c}", [], [table(b, a), table(c, c)], None
        yield f"DROP TRIGGER g{n}", [], [f"trigger g{n}"], None
        yield f"ALTER TABLE child DROP x{n}, ALGORITHM = COPY", [], [f"column child x{n}", f"index i{n}"], None
        yield f"ALTER TABLE accounts DROP x{n}", [], [f"column accounts x{n}"], None
        if n % 2:
            yield f"DROP DATABASE ddl_{n}", [], [f"database ddl_{n} latin1"], None


def objects(query, engine):
    """Those of schema_changes() that exist."""
    if engine == "postgres":
        return sorted(" ".join(row) for sql in postgres.OBJECTS for row in query("SELECT " + sql))
    if engine == "rowstore":
        return sorted(f"table {t}" for (t,) in query("USE ddl; SHOW TABLES; USE test"))
    return sorted(
        {
            " ".join(row)
            for sql in [
                "'table', table_name, table_comment FROM information_schema.tables WHERE table_schema = 'ddl'",
                "'column', table_name, column_name FROM information_schema.columns WHERE table_schema IN ('ddl', 'test') AND column_name RLIKE '^x[0-9]'",
                "'index', index_name FROM information_schema.statistics WHERE table_schema = 'test' AND index_name RLIKE '^i[0-9]'",
                "'key', constraint_name FROM information_schema.referential_constraints WHERE constraint_schema = 'ddl'",
                "'trigger', trigger_name FROM information_schema.triggers WHERE trigger_schema = 'test' AND trigger_name RLIKE '^g[0-9]'",
                "'routine', routine_name FROM information_schema.routines WHERE routine_schema = 'ddl'",
                "'database', schema_name, default_character_set_name FROM information_schema.schemata WHERE schema_name RLIKE '^ddl_'",
            ]
            for row in query("SELECT " + sql)
        }
    )
