"""The SQL of the clients in contenders.py.

Transaction number `op` adds `op` to one or two keys. So any sum that is read names a prefix of that key's writers.
A key from 100 on has its sum in r.s, tok.s (a primary key), SUM(e.op), c.s (by a cascade) and m.s (by a trigger), and its
writers in order in r.v. Four such keys are in use at a time. The hot keys 1 to 3 are rows of h, which are only added to.
"""

DATABASE, HOT = "contended", (1, 2, 3)
WINDOW = 3  # seconds for which four keys are in use


def schema(engine, keys):
    rows = lambda form: ", ".join(form.format(k) for k in range(100, 100 + keys))
    full = engine != "rowstore"
    yield f"CREATE TABLE r (k INT PRIMARY KEY, u INT {'UNIQUE' * full}, s BIGINT, v TEXT)"
    yield "CREATE TABLE h (k INT PRIMARY KEY, s BIGINT)"
    yield "CREATE TABLE e (k INT, op BIGINT, PRIMARY KEY (k, op))"
    yield "CREATE TABLE tok (k INT, s BIGINT, PRIMARY KEY (k, s))"
    yield "INSERT INTO h VALUES (1, 0), (2, 0), (3, 0), " + rows("({0}, 0)")
    yield "INSERT INTO r VALUES " + rows("({0}, {0}, 0, '')")
    yield "INSERT INTO tok VALUES " + rows("({0}, 0)")
    if not full:
        return
    yield "CREATE TABLE c (id INT PRIMARY KEY, k INT, s BIGINT, FOREIGN KEY (k, s) REFERENCES tok (k, s) ON UPDATE CASCADE)"
    yield "CREATE TABLE m (k VARCHAR(20) PRIMARY KEY, s BIGINT)" + " PARTITION BY KEY (k) PARTITIONS 3" * (
        engine == "mariadb"
    )
    yield "INSERT INTO c VALUES " + rows("({0}, {0}, 0)")
    yield "INSERT INTO m VALUES " + rows("('k{0}', 0)")
    yield "CREATE VIEW vw AS SELECT k, s FROM r"
    pay = "; ".join(writes("x", "o", False))
    if engine == "mariadb":
        yield "CREATE INDEX us ON r (u, s)"
        yield "CREATE TRIGGER t AFTER UPDATE ON r FOR EACH ROW UPDATE m SET s = NEW.s WHERE k = CONCAT('K', NEW.k)"
        yield "CREATE FUNCTION f(x INT) RETURNS BIGINT READS SQL DATA BEGIN DECLARE y BIGINT; SELECT s INTO y FROM r WHERE k = x; RETURN y; END"
        yield "CREATE PROCEDURE look(x INT) SELECT s FROM r WHERE k = x"
        yield f"CREATE PROCEDURE pay(x INT, o BIGINT) BEGIN {pay}; END"
        yield f"CREATE FUNCTION g(x INT, o BIGINT) RETURNS INT MODIFIES SQL DATA BEGIN {pay}; RETURN 1; END"
        yield "CREATE FUNCTION declines(x INT) RETURNS INT MODIFIES SQL DATA BEGIN UPDATE r SET s = 0 WHERE k = x AND s < 0; RETURN 0; END"
        yield "CREATE PROCEDURE whole(x INT, o BIGINT) BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END; START TRANSACTION; CALL pay(x, o); COMMIT; END"
    else:
        yield "CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE m SET s = NEW.s WHERE k = 'k' || NEW.k; RETURN NULL; END$$"
        yield "CREATE TRIGGER t AFTER UPDATE ON r FOR EACH ROW EXECUTE FUNCTION t()"
        yield "CREATE FUNCTION f(x INT) RETURNS BIGINT STABLE LANGUAGE sql AS 'SELECT s FROM r WHERE k = x'"
        yield f"CREATE PROCEDURE pay(x INT, o BIGINT) LANGUAGE plpgsql AS $$BEGIN {pay}; END$$"
        yield f"CREATE FUNCTION g(x INT, o BIGINT) RETURNS INT LANGUAGE plpgsql AS $$BEGIN {pay}; RETURN 1; END$$"
        yield "CREATE FUNCTION declines(x INT) RETURNS INT LANGUAGE plpgsql AS $$BEGIN UPDATE r SET s = 0 WHERE k = x AND s < 0; RETURN 0; END$$"
        yield "ANALYZE r, h, e, tok, c, m"


def writes(k, op, is_hot):
    if is_hot:
        return [f"UPDATE h SET s = s + {op} WHERE k = {k}", f"INSERT INTO e VALUES ({k}, {op})"]
    return [
        f"UPDATE r SET s = s + {op}, v = CONCAT(v, {op}, ',') WHERE k = {k}",
        f"INSERT INTO e VALUES ({k}, {op})",
        f"UPDATE tok SET s = s + {op} WHERE k = {k}",
    ]


# Ways to read the sum of key {0}. Those in ALONE are for autocommit, and may take several requests.
PLAIN = dict(
    key="SELECT s FROM r WHERE k = {0}",
    prefix="SELECT s FROM tok WHERE k = {0}",
    max="SELECT MAX(s) FROM tok WHERE k = {0}",
    last="SELECT s FROM tok WHERE k = {0} ORDER BY s DESC LIMIT 1",
    sum="SELECT COALESCE(SUM(op), 0) FROM e WHERE k = {0}",
)
FULL = dict(
    unique="SELECT s FROM r WHERE u = {0}",
    cascade="SELECT s FROM c WHERE id = {0}",
    trigger="SELECT s FROM m WHERE k = 'k{0}'",
    view="SELECT s FROM vw WHERE k = {0}",
    function="SELECT f({0})",
    subquery="SELECT (SELECT s FROM r WHERE k = {0})",
    join="SELECT c.s FROM r JOIN c ON c.id = r.k WHERE r.k = {0}",
    cte="WITH x AS (SELECT s FROM r WHERE k = {0} UNION SELECT s FROM tok WHERE k = {0}) SELECT SUM(s) FROM x",
)
ALONE = dict(
    rowstore={},
    mariadb=dict(
        call=["CALL look({0})"],
        into=["SELECT s INTO @x FROM r WHERE k = {0}", "SELECT @x"],
        set=["SET @x = (SELECT s FROM r WHERE k = {0})", "SELECT @x"],
        do=["DO @x := f({0})", "SELECT @x"],
        handler=[
            "HANDLER h OPEN AS h{1}; HANDLER h{1} CLOSE; HANDLER c OPEN AS c{1}; HANDLER c{1} READ `PRIMARY` = ({0}); HANDLER c{1} CLOSE"
        ],
        immediate=["EXECUTE IMMEDIATE 'SELECT s FROM r WHERE k = ?' USING {0}"],
        signal=[
            "BEGIN NOT ATOMIC DECLARE t TEXT; SELECT CONCAT('<', s, '>') INTO t FROM r WHERE k = {0}; SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = t; END"
        ],
        insert_id=["DO LAST_INSERT_ID(f({0}))", "SELECT @@last_insert_id"],
        temporary=[
            "CREATE TEMPORARY TABLE IF NOT EXISTS tt (k INT PRIMARY KEY, s BIGINT)",
            "REPLACE tt SELECT 1, s FROM r WHERE k = {0}",
            "SELECT s FROM tt WHERE k = 1",
        ],
        statement=["SET STATEMENT max_statement_time = 5 FOR SELECT s FROM r WHERE k = {0}"],
    ),
    postgres=dict(
        signal=["DO $$BEGIN RAISE EXCEPTION '<%>', (SELECT s FROM r WHERE k = {0}); END$$"],
        config=["SELECT 0 * LENGTH(set_config('x.y', s::text, false)) FROM r WHERE k = {0}", "SHOW x.y"],
        hold=["CLOSE ALL; DECLARE x CURSOR WITH HOLD FOR SELECT s FROM r WHERE k = {0}", "FETCH x"],
        execute=["DEALLOCATE ALL; PREPARE x (int) AS SELECT s FROM r WHERE k = $1", "EXECUTE x ({0})"],
        cursor=["BEGIN; DECLARE y CURSOR FOR SELECT s FROM r WHERE k = {0}; FETCH y; COMMIT"],
    ),
)


# Schema changes that keep the rows.
UPKEEP = dict(
    rowstore=["CREATE TABLE IF NOT EXISTS x (k INT PRIMARY KEY)", "DROP TABLE IF EXISTS x"],
    mariadb=[
        "ALTER TABLE r FORCE",
        "ALTER TABLE h FORCE",
        "CREATE INDEX IF NOT EXISTS i ON r (s)",
        "DROP INDEX IF EXISTS i ON r",
        "ANALYZE TABLE h",
        "SET max_statement_time = 30; ALTER TABLE r FORCE",
        "SET max_statement_time = 30; ALTER TABLE h FORCE",
        "RENAME TABLE h TO h2, h2 TO h",
        "ALTER TABLE c FORCE",
        "ALTER TABLE tok FORCE",
        "ALTER TABLE m COMMENT 'x'",
        "ALTER TABLE e COMMENT 'x'",
        "ALTER TABLE h ADD COLUMN IF NOT EXISTS z INT INVISIBLE FIRST",
        "ALTER TABLE h DROP COLUMN IF EXISTS z",
        *(
            sql.replace("CREATE", "CREATE OR REPLACE", 1)
            for sql in schema("mariadb", 1)
            if sql.split()[1] in ("VIEW", "TRIGGER", "FUNCTION", "PROCEDURE")
        ),
    ],
    postgres=[
        "VACUUM FREEZE r",
        "VACUUM h, tok, c",
        "REINDEX TABLE h",
        "CREATE INDEX IF NOT EXISTS i ON r (s)",
        "DROP INDEX IF EXISTS i",
        "ANALYZE r",
        "VACUUM FULL h",
        "CLUSTER r USING r_pkey",
        "REINDEX INDEX CONCURRENTLY h_pkey",
    ],
)


def final_columns(engine):
    columns = dict(r="k, s, v", h="k, s", e="k, op", tok="k, s")
    return columns if engine == "rowstore" else dict(columns, c="k, s", m="k, s")
