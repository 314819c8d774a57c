"""The parts of workload.py that PostgreSQL spells in its own way."""

import itertools

TRIGGERS = [
    f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NULL; END $$;"
    f" CREATE TRIGGER {name} AFTER {event} ON parent FOR EACH ROW EXECUTE FUNCTION {name}()"
    for name, event, body in [
        ("changed", "UPDATE", "INSERT INTO audit VALUES (NEW.op, OLD.code)"),
        ("gone", "DELETE", "DELETE FROM audit WHERE id = OLD.op"),
    ]
]
PROGRAMS = [
    "CREATE SEQUENCE numbers",
    "CREATE TABLE failures (op INT PRIMARY KEY)",
    "CREATE PROCEDURE append(op INT, a INT) LANGUAGE sql AS $$ UPDATE lists SET v = CONCAT(v, op, ',') WHERE k = a $$",
    """CREATE PROCEDURE pay(n INT, a INT, b INT, way TEXT) LANGUAGE plpgsql AS $$ BEGIN
        CALL append(n, a);
        IF way <> 'call pays' THEN
            ROLLBACK;
            IF way = 'call notes' THEN INSERT INTO failures VALUES (n); COMMIT; RAISE 'not paid'; END IF;
            CALL append(n, a);
        END IF;
        CALL append(n, b);
    END $$""",
]


def serial(statements):
    """PostgreSQL locks only the rows that a statement finds. These locks make the order of commits a serial one all the same."""
    text = " ".join(statements)
    locks = ["SELECT id FROM accounts WHERE id = 0 FOR UPDATE"] * (">=" in text)
    locks += ["SELECT pg_advisory_xact_lock(1)"] * ("parent" in text or "note" in text)
    return locks + [
        sql.replace(" IGNORE", "") + " ON CONFLICT DO NOTHING" if " IGNORE" in sql else sql for sql in statements
    ]


def schema_changes():
    """None rewrites a table that readers probe, since in any PostgreSQL an older snapshot then finds it empty."""
    for n in itertools.count():
        a, b, c = (f"{x}{n}" for x in "abc")
        table = "table {} {}".format
        for t in a, b, c:
            sql = f"CREATE TABLE ddl.{t} (k INT PRIMARY KEY, v INT); COMMENT ON TABLE ddl.{t} IS '{t}'"
            yield (
                f"{sql}; INSERT INTO ddl.{t} VALUES ({n}, {n})",
                [table(t, t)],
                [],
                t == a and f"SELECT v FROM ddl.{a}",
            )
        yield f"ALTER TABLE accounts ADD x{n} INT DEFAULT {n}", [f"column accounts x{n}"], [], None
        indexed = [f"column child x{n}", f"index i{n}"]
        yield f"ALTER TABLE child ADD x{n} INT; CREATE INDEX i{n} ON child (x{n})", indexed, [], None
        swap = "; ".join(f"ALTER TABLE ddl.{old} RENAME TO {new}" for old, new in [(a, "swap"), (b, a), ("swap", b)])
        yield swap, [table(a, b), table(b, a)], [table(a, a), table(b, b)], None
        yield (
            f"ALTER TABLE ddl.{a} ADD x{n} FLOAT DEFAULT random()",
            [f"column {a} x{n}"],
            [],
            f"SELECT x{n} FROM ddl.{a}",
        )
        yield f"CREATE VIEW ddl.w{n} AS SELECT k FROM ddl.{a}", [table(f"w{n}", "VIEW")], [], f"SELECT k FROM ddl.w{n}"
        yield f"CREATE FUNCTION ddl.f{n}() RETURNS INT RETURN {n}", [f"routine f{n}"], [], f"SELECT ddl.f{n}()"
        yield f"ALTER TABLE ddl.{a} ADD CONSTRAINT k{n} FOREIGN KEY (v) REFERENCES ddl.{a} (k)", [f"key k{n}"], [], None
        if n % 4 == 0:
            yield f"CREATE DATABASE ddl_{n}", [f"database ddl_{n}"], [], None
        yield f"DROP TABLE ddl.{b}, ddl.{c}", [], [table(b, a), table(c, c)], None
        yield f"ALTER TABLE child DROP x{n}", [], indexed, None
        yield f"ALTER TABLE accounts DROP x{n}", [], [f"column accounts x{n}"], None
        if n % 4 == 0:
            yield f"DROP DATABASE ddl_{n}", [], [f"database ddl_{n}"], None


OBJECTS = [
    "'table', relname, COALESCE(obj_description(oid, 'pg_class'), 'VIEW') FROM pg_class WHERE relnamespace = 'ddl'::regnamespace AND relkind IN ('r', 'v')",
    "'column', relname, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relkind = 'r' AND attname ~ '^x[0-9]'",
    "'index', relname FROM pg_class WHERE relname ~ '^i[0-9]'",
    "'key', conname FROM pg_constraint WHERE conname ~ '^k[0-9]'",
    "'routine', proname FROM pg_proc WHERE pronamespace = 'ddl'::regnamespace",
    "'database', datname FROM pg_database WHERE datname ~ '^ddl_'",
]
