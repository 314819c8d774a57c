"""In each case one statement of a read-write user succeeds on the primary. Replicas read its text under other settings,
and all writes stop.
"""

from lib import CONTROL, cases

TABLE = "CREATE TABLE t (id INT PRIMARY KEY, a INT, made TIMESTAMP NOT NULL DEFAULT NOW())"


def timestamp(cluster):
    """The primary parses before SET STATEMENT takes effect, and replicas after. The column has a default only on them."""
    setting = "explicit_defaults_for_timestamp = 0"
    change = "ALTER TABLE t ADD paid TIMESTAMP NOT NULL"
    cluster.script(TABLE, *([f"SET {setting}", change] if CONTROL else [f"SET STATEMENT {setting} FOR {change}"]))


def old_mode(cluster):
    """This follows the advice in the refusal. The column is utf8mb4 on the primary, and utf8mb3 on replicas."""
    cluster.script(
        "DO 0" if CONTROL else "SET old_mode = ''",
        "SET STATEMENT old_mode = '' FOR CREATE TABLE u (id INT PRIMARY KEY, name VARCHAR(20) CHARSET utf8)",
    )


def prepared(cluster):
    """Only the client's character set and sql_mode are held against those at PREPARE."""
    cluster.script(
        TABLE,
        "PREPARE s FROM 'ALTER TABLE t ADD b VARCHAR(11) AS (CAST(a AS CHAR))'",
        "DO 0" if CONTROL else "SET collation_connection = latin1_bin",
        "EXECUTE s",
    )


def view(cluster):
    """The server logs a view without its SET STATEMENT, but the rule looks at the typed text."""
    cluster.script(TABLE, f"SET STATEMENT sql_quote_show_create = {int(CONTROL)} FOR CREATE VIEW v AS SELECT a FROM t")


cases(timestamp, old_mode, prepared, view)
