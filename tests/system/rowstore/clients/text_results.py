"""Checks that Synod's functions give text in both Python drivers. Arguments: port, user, password, database, engine."""

import sys

import MySQLdb
import pymysql

port, user, password, database, engine = sys.argv[1:]

for driver in (pymysql, MySQLdb):
    connection = driver.connect(host="127.0.0.1", port=int(port), user=user, passwd=password, db=database)
    cursor = connection.cursor()

    def ask(sql, *values, cursor=cursor):
        cursor.execute(sql, values)
        return cursor.fetchone()[0]

    cursor.execute(f"CREATE TABLE {driver.__name__} (id VARCHAR(50) PRIMARY KEY)")
    txn_id = ask("SELECT synod_txn_id()")
    cursor.execute(f"INSERT INTO {driver.__name__} VALUES (synod_txn_id())")
    connection.commit()
    assert ask(f"SELECT id FROM {driver.__name__}") == txn_id, txn_id
    assert ask("SELECT synod_txn_status(%s)", txn_id) == "committed"
    assert ask("SELECT synod_role()") == "primary"
    assert cursor.description[0][0] == "synod_role()"
    if engine == "mariadb":
        cursor.execute("SET @role = SYNOD_ROLE()")
        assert ask("SELECT @role") == "primary"
        assert ask("SELECT synod_role() = CONVERT('primary' USING utf8mb4) COLLATE utf8mb4_unicode_ci") == 1
        cursor.execute("SET sql_mode = ORACLE")
        assert ask("SELECT synod_role()") == "primary"
print("ok")
