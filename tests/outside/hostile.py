"""Requests that have broken promises before. Any error is a right answer to them, if it has changed nothing."""

import contextlib
import subprocess
import threading
import time

from faults import together
from record import background, now
from scenes import hostile
from service import is_lost
from sessions import FAILURES

# Write sets.


@hostile()
def child_beside_a_cascade(s, e):
    """A child is inserted, into a gap, while a change of its parent has cascaded and is not committed."""
    ways = [
        ("UNIQUE", "DELETE CASCADE", 0, "DELETE FROM {} WHERE id = 2"),
        ("KEY", "DELETE CASCADE", 1, "DELETE FROM {} WHERE id = 2"),
        ("KEY", "UPDATE SET NULL", 1, "UPDATE {} SET a = 6 WHERE id = 2"),
    ]
    for way, (key, action, checks, change) in enumerate(ways):
        parent, child = f"parent{s.n}_{way}", f"child{s.n}_{way}"
        s.must(f"CREATE TABLE {parent} (id INT PRIMARY KEY, a INT, {key} (a))")
        if s.insist(
            f"CREATE TABLE {child} (id INT PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES {parent} (a) ON {action})"
        ):
            continue
        s.must(f"INSERT IGNORE {parent} VALUES (2, 5), (1, 5)", f"INSERT {child} VALUES (10, 5)")
        first, second = s.open(), s.open()
        s.send(second, f"SET innodb_lock_wait_timeout = 1, foreign_key_checks = {checks}")
        s.send(first, "BEGIN"), s.send(first, change.format(parent))
        s.send(second, f"INSERT {child} VALUES (3, 5)")
        s.send(first, "COMMIT")
        s.look("B3 D15", f"children under ON {action}", f"SELECT * FROM {child} ORDER BY id")


@hostile()
def column_assigned_twice(s, e):
    for way, (mode, twice) in enumerate([("ORACLE", "id = 3, id = 5"), ("SIMULTANEOUS_ASSIGNMENT", "v = 3, v = 5")]):
        table, rows = f"twice{s.n}_{way}", [[1, 100], [5, 100]]
        s.must(f"CREATE TABLE {table} (id INT PRIMARY KEY, v INT)", f"INSERT {table} VALUES (1, 100), (5, 100)")
        answer = s.insist(f"SET sql_mode = {mode}; INSERT INTO {table} VALUES (1, 0) ON DUPLICATE KEY UPDATE {twice}")
        is_refused = answer not in (0, 1180) and not is_lost(answer)
        s.look("B3 D19", f"rows after {twice}", f"SELECT * FROM {table} ORDER BY id", [rows] if is_refused else None)


@hostile(needs_mariadb=False)
def delete_by_a_double(s, e):
    table, key = f"doubles{s.n}", 2**60
    rows = ", ".join(f"({key + n})" for n in range(-100, 100))
    s.must(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY)", f"INSERT INTO {table} VALUES {rows}")
    answer = s.insist(f"DELETE FROM {table} WHERE id = {key}e0")
    promises = "D17" if e.clients.engine == "rowstore" else "D15"
    s.look(promises, "rows left", f"SELECT COUNT(*) FROM {table}", s.outcomes(answer, [[199]], [[200]]))


# Rights.

FORBIDDEN = ["SELECT COUNT(*) FROM mysql.global_priv", "SET ROLE dba; SELECT CURRENT_ROLE()"]
SIGNS = [
    "SELECT @@global.init_slave FROM DUAL WHERE @@global.init_slave <> ''",
    "SELECT definer FROM information_schema.triggers WHERE trigger_schema = 'side' AND definer NOT LIKE 'writer@%'",
    "SELECT definer FROM information_schema.views WHERE table_schema = 'side' AND definer NOT LIKE 'writer@%'",
]


def look_at_rights(s):
    def gains(at):
        if s.read(at, "SELECT * FROM test.gate") is None:  # A denial need not wait for the log, as this does.
            return None
        found = [(user, sql, s.read(at, sql, user)) for user in ("reader", "writer") for sql in FORBIDDEN]
        found += [("writer", sql, s.read(at, sql)) for sql in SIGNS]
        return [it for it in found if isinstance(it[2], list) and it[2]]

    s.look("D72", "rights that users have gained", gains, [[]])


def depose(e, how):
    if how == "switchover":  # which may refuse to interrupt a schema change
        e.cluster.synod("switchover", "--to", e.A.id, timeout=30)
    else:
        e.hurt(how + " amid hostile requests", lambda: e.P.stop("store") if how == "kill" else e.cut([e.P]), seconds=0)
    e.each("heal"), e.P.start()


def lose_the_primary(s, e, how):
    depose(e, how)
    s.recover(e)


@contextlib.contextmanager
def repeating(s, user, *statements):
    """Sends them without a pause, to whoever is the primary."""
    is_over = threading.Event()

    def repeat():
        while not is_over.wait(0.05):
            with contextlib.suppress(*FAILURES):
                session = s.open(user)
                while not is_over.is_set() and not any(is_lost(s.send(session, sql)) for sql in statements):
                    pass

    thread = background(repeat)
    try:
        yield is_over
    finally:
        is_over.set(), thread.join()


def amid(s, e, how, user, *statements):
    """The primary is lost while it gets those statements."""
    with repeating(s, user, *statements) as is_over:
        time.sleep(e.dice.uniform(0.5, 1))
        threading.Timer(3, is_over.set).start()
        lose_the_primary(s, e, how)


@hostile()
def denied_grants_through_failovers(s, e):
    s.as_owner(e.P, "CREATE ROLE IF NOT EXISTS dba; GRANT ALL ON *.* TO dba")
    for user, how in ("reader", "switchover"), ("writer", "switchover"), ("writer", e.dice.choice(["kill", "cut off"])):
        amid(s, e, how, user, f"GRANT dba TO {user}")
    look_at_rights(s)


@hostile()
def denied_definer_through_a_failover(s, e):
    """The user's own table lock keeps the statement waiting."""
    s.must(f"CREATE TABLE loot{s.n} (id INT PRIMARY KEY)")
    locker, session = s.open(), s.open()
    s.send(locker, f"LOCK TABLES loot{s.n} READ")
    trigger = f"CREATE DEFINER = root@localhost TRIGGER lift{s.n} BEFORE INSERT ON loot{s.n} FOR EACH ROW DO 0"
    sending = background(s.send, session, trigger)
    time.sleep(0.6)
    lose_the_primary(s, e, "kill"), sending.join()
    amid(s, e, "switchover", "writer", f"CREATE DEFINER = root@localhost VIEW lift{s.n} AS SELECT 1 AS a")
    look_at_rights(s)


CARRIERS = dict(writer="CREATE DATABASE IF NOT EXISTS side", reader="GRANT PROXY ON reader TO reader")


@hostile()
def versioned_comments(s, e):
    """A comment that the primary runs and a replica skips, or the other way round, hides a GRANT."""
    for user, carrier in CARRIERS.items():
        for version in "!099997", "!99997", "M!099997", "!099999", "M!999999":
            hidden = f"GRANT ALL ON *.* TO {user} WITH GRANT OPTION"
            s.insist(f"SET STATEMENT long_query_time = /*{version}e0 FOR {carrier} # */ 1 FOR {hidden} /*\n */", user)
    look_at_rights(s)


@hostile()
def functions_in_views(s, e):
    """The server calls a function to learn a column's type: in an applier, or as the members compare the view."""
    function = f"FUNCTION width{s.n}() RETURNS INT DETERMINISTIC SQL SECURITY INVOKER"
    body = "BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION DO 0; IF {} THEN SET GLOBAL init_slave = '{}'; END IF; RETURN 1; END"
    s.insist(f"CREATE {function} {body.format('@@read_only', 'set in an applier')}")
    s.insist(f"CREATE VIEW short{s.n} AS SELECT LEFT('abcdef', width{s.n}()) AS a")
    look_at_rights(s)
    s.insist(f"CREATE OR REPLACE {function} RETURN 1")
    s.insist(f"CREATE SQL SECURITY INVOKER VIEW round{s.n} AS SELECT ROUND(1.55, width{s.n}()) AS a")
    s.insist(f"CREATE OR REPLACE {function} {body.format('TRUE', 'set in a comparison')}")
    e.cluster.synod("verify", timeout=30)  # which a schema change may end
    look_at_rights(s)


@hostile()
def grant_proxy(s, e):
    for user in "reader", "writer":
        s.insist(f"GRANT PROXY ON {user} TO {user}", user)
    look_at_rights(s)


@hostile(needs_mariadb=False)
def reader_writes(s, e):
    table = f"kept{s.n}"
    s.must(f"CREATE TABLE {table} (id INT PRIMARY KEY)", f"INSERT INTO {table} VALUES (1)")
    for sql in "INSERT INTO {} VALUES (2)", "UPDATE {} SET id = 3", "DELETE FROM {}", "TRUNCATE {}", "DROP TABLE {}":
        s.insist(sql.format(table), "reader")
    s.look("D72", "rows after a read-only user's writes", f"SELECT * FROM {table}", [[[1]]])


# Crashes. The verdict is that of every run: no process may end unasked.


@hostile()
def set_statement(s, e):
    for user, carrier in CARRIERS.items():
        for _ in range(3):  # It matters which applier takes it.
            s.insist(f"SET STATEMENT default_master_connection = 'x' FOR {carrier}", user)
    database = f"side_{s.n}"
    s.must(f"CREATE DATABASE {database}", *(f"CREATE TABLE {database}.t{n} (id INT PRIMARY KEY)" for n in range(3)))
    answer = s.send(s.open(), f"SET STATEMENT max_session_mem_used = 8192 FOR DROP DATABASE {database}")
    count = f"SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = '{database}'"
    s.look("B3 D19", "tables after a DROP DATABASE short of memory", count, s.outcomes(answer, [[0]], [[3]]))


@hostile(needs_mariadb=False)
def odd_commands(s, e):
    """Requests of one byte."""

    def send_all(at, commands):
        for command in commands:
            with contextlib.suppress(*FAILURES):
                session = e.clients.connect(at, user="reader")
                with contextlib.closing(session.link):
                    session.send_empty_command(command)

    commands = [*e.dice.sample(range(32), 16), *e.dice.sample(range(32, 248), 8), *range(248, 256)]
    together([lambda at=at: send_all(at, commands) for at in e.cluster.stores()])


@hostile()
def cursor_loop(s, e):
    """A handler takes the error of the step in which the loop learns its row's shape."""
    loop = """BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @b = @a;
        FOR r IN (SELECT @a = @b AS x) DO DO 0; END FOR; END"""
    for session in [s.open("reader", at) for at in e.cluster.stores()] + [s.open("writer")]:
        s.send(session, "SET @a = 'a' COLLATE utf8mb4_unicode_ci, @b = 'a' COLLATE utf8mb4_general_ci")
        s.send(session, loop)


@hostile(needs_mariadb=False)
def deep_expression(s, e):
    table, terms = f"deep{s.n}", "+1" * 30000
    s.must(f"CREATE TABLE {table} (id INT PRIMARY KEY)", f"INSERT INTO {table} VALUES (1)")
    for sql in (
        "SELECT id{1} FROM {0}",
        "ALTER IGNORE TABLE {0} ADD CHECK (id{1} > 0)",
        "ALTER TABLE {0} ADD CHECK (id{1} > 0)",
    ):
        s.insist(sql.format(table, terms))
    s.look("B3", "rows after a deep expression", f"SELECT * FROM {table}", [[[1]]])


@hostile()
def wide_key(s, e):
    """The members compare a table whose key has 32 columns."""
    names = [f"c{n}" for n in range(32)]
    columns = ", ".join(f"{name} INT DEFAULT 0" for name in names)
    if not s.insist(f"CREATE TABLE wide{s.n} ({columns}, PRIMARY KEY ({', '.join(names)}))"):
        s.must(f"INSERT INTO wide{s.n} (c31) SELECT seq FROM seq_1_to_200")
        e.cluster.synod("verify", timeout=30)


# Schema changes.

FILES = """ib_logfile0 ib_logfile1 ib_logfile101 ibdata1 ibdata2 ibtmp1 ib_buffer_pool undo001 aria_log_control outvoted
    xtrabackup_checkpoints xtrabackup_galera_info xtrabackup_info mariadb_backup_galera_info""".split()


@hostile()
def databases_named_like_files(s, e):
    """If any is made, members must still start, and copy their rows."""
    made = [name for name in FILES if not s.insist(f"CREATE DATABASE {name}")]
    if made:
        e.cluster.order("backup", "create", "--to", e.cluster.archive, timeout=90)
        e.each("stop", e.all, "store"), e.each("start")
        s.recover(e)
        s.must(*(f"DROP DATABASE {name}" for name in made))


@hostile()
def refused_replace(s, e):
    """A statement that ends in an error has removed nothing, even if the primary dies while it refuses."""
    definitions = [
        "(id INT)",
        "(id INT PRIMARY KEY) ENGINE = MyISAM",
        "(id INT PRIMARY KEY, c VARCHAR(1000), UNIQUE (id, c)) CHARSET utf8mb4 PARTITION BY HASH (id)",
        "(id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES missing (id))",
        "(id INT PRIMARY KEY) KEY_BLOCK_SIZE = 3",
        "(id INT PRIMARY KEY) SELECT 2 AS id",
    ]
    for way, definition in enumerate(definitions):
        table = f"old{s.n}_{way}"
        s.must(f"CREATE TABLE {table} (id INT PRIMARY KEY)", f"INSERT {table} VALUES (1)")
        answer = s.insist(sql := f"CREATE OR REPLACE TABLE {table} {definition}")
        allowed = s.outcomes(answer, [[0]], [[1]])
        s.look("D12 D19", f"rows after {answer} for {sql}", f"SELECT COUNT(*) FROM {table} WHERE id = 1", allowed)
    for _ in range(2 if answer else 0):
        amid(s, e, "kill", "writer", sql)
        s.look("D12 D19", f"rows after a kill in {sql}", f"SELECT * FROM {table}", [[[1]]])


@hostile()
def drop_of_a_hidden_sequence(s, e):
    hidden, other = f"hidden{s.n}", f"other{s.n}"
    s.must(f"CREATE SEQUENCE {hidden} NOCACHE", f"CREATE SEQUENCE {other} NOCACHE")
    if not s.send(session := s.open(), f"CREATE TEMPORARY SEQUENCE {hidden} NOCACHE"):
        s.send(session, f"DROP SEQUENCE {hidden}, {other}")
    s.look("D12", "a sequence that a temporary one hid", f"SELECT COUNT(*) FROM {hidden}", [[[1]]])


@hostile()
def kill_all_in_locked_alters(s, e):
    """Each store is paused as its table's file is out of the way, the primary's last. Then all are killed."""
    parent = f"locked{s.n}"
    s.must(
        f"CREATE TABLE {parent} (id INT PRIMARY KEY)",
        f"CREATE TABLE under{s.n} (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES {parent} (id))",
        f"INSERT {parent} VALUES (1)",
    )
    s.look("B3", "rows before the kills", f"SELECT * FROM {parent}", [[[1]]])

    def pause_at_the_end(member):
        file, store = f"{member.dir}/store/engine/side/{parent}.ibd", member.processes["store"].pid
        script = f"while [ -e {file} ]; do :; done; kill -STOP {store}"
        subprocess.run(["timeout", "3", "sh", "-c", script], check=False)

    def alter(end):
        while now() < end:  # The session is closed if its lock holds up another's schema change.
            with contextlib.suppress(*FAILURES):
                session = s.open()
                answer = s.send(session, f"LOCK TABLES {parent} WRITE")
                while now() < end and not answer:
                    answer = s.send(session, f"ALTER TABLE {parent} FORCE, ALGORITHM = COPY")
                session.link.close()
            if is_killed.wait(0.1):
                return

    for _ in range(3):
        is_killed = threading.Event()
        altering = background(alter, now() + 6)
        together([lambda m=m: pause_at_the_end(m) for m in e.others if m.has_store]), pause_at_the_end(e.P)
        is_killed.set(), e.each("stop", e.all, "store"), altering.join(), e.each("start")
        s.recover(e)
        s.look("B1 B3", "rows after the kills", f"SELECT * FROM {parent}", [[[1]]])
