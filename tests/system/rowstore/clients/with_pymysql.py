"""Uses Synod as a Python application would. Arguments: port, user, password, database, authority."""

import sys
from decimal import Decimal

import pymysql
from pymysql.constants import CLIENT

port, user, password, database, authority = sys.argv[1:]
EVERY_BYTE = bytes(range(256))
AWKWARD = "naïve 'quoted' \\ \"text\"; \0 🦀"


def connect(**options):
    login = dict(host="127.0.0.1", port=int(port), user=user, password=password, database=database)
    return pymysql.connect(**{**login, **options})


def rows(connection, sql, *values):
    with connection.cursor() as cursor:
        cursor.execute(sql, values or None)
        return list(cursor.fetchall())


def error_of(action):
    try:
        action()
    except pymysql.MySQLError as error:
        return error.args[0]


def values_come_back_as_they_went(connection):
    rows(connection, "CREATE TABLE t (id BIGINT PRIMARY KEY, money DECIMAL(12,2), note VARCHAR(50), raw BLOB)")
    sent = [(-(2**63), Decimal("-0.05"), AWKWARD, EVERY_BYTE), (2, None, "", None)]
    assert connection.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s, %s)", sent) == 2
    connection.commit()
    assert rows(connection, "SELECT * FROM t ORDER BY id") == sent


def autocommit_is_off_until_asked_for(connection):
    onlooker = connect(autocommit=True)
    assert onlooker.get_autocommit() and not connection.get_autocommit()
    for finish, seen in [(connection.rollback, []), (connection.commit, [(3,)])]:
        rows(connection, "INSERT INTO t (id) VALUES (%s)", 3)
        assert rows(onlooker, "SELECT id FROM t WHERE id = 3") == []
        finish()
        assert rows(onlooker, "SELECT id FROM t WHERE id = 3") == seen


def errors_have_their_numbers(connection):
    assert error_of(lambda: rows(connection, "INSERT INTO t (id) VALUES (2)")) == 1062
    assert error_of(lambda: rows(connection, "SELECT * FROM missing")) == 1146
    assert error_of(lambda: rows(connection, "DELETE FROM t; SELECT 1")) == 1064
    assert error_of(lambda: connection.select_db("nowhere")) == 1049
    assert error_of(lambda: connect(password="wrong")) == 1045
    assert rows(connection, "SELECT COUNT(*) FROM t") == [(3,)]
    connection.rollback()


def options_change_the_conversation():
    same = "UPDATE t SET note = '' WHERE id = 2"
    assert connect(autocommit=True).cursor().execute(same) == 0
    assert connect(autocommit=True, client_flag=CLIENT.FOUND_ROWS).cursor().execute(same) == 1

    cursor = connect(client_flag=CLIENT.MULTI_STATEMENTS).cursor()
    cursor.execute("SELECT 1; SELECT 2")
    assert (cursor.fetchone(), cursor.nextset(), cursor.fetchone(), cursor.nextset()) == ((1,), True, (2,), None)


def a_large_result_streams(connection):
    count = 20_000
    connection.cursor().executemany(
        "INSERT INTO t (id, raw) VALUES (%s, %s)", [(10 + n, EVERY_BYTE) for n in range(count)]
    )
    connection.commit()
    cursor = connection.cursor(pymysql.cursors.SSCursor)
    cursor.execute("SELECT raw FROM t WHERE id >= 10")
    assert sum(raw == EVERY_BYTE for (raw,) in cursor) == count


for tls in [{}, {"ssl": {"ca": authority}}]:
    with connect(**tls) as connection:
        assert hasattr(connection._sock, "cipher") == bool(tls)
        connection.ping(reconnect=False)
        values_come_back_as_they_went(connection)
        autocommit_is_off_until_asked_for(connection)
        errors_have_their_numbers(connection)
        options_change_the_conversation()
        a_large_result_streams(connection)
        rows(connection, "DROP TABLE t")
print("ok")
