"""The three recipes of docs/using/transaction-ids.md, for PyMySQL. Copy this file into your program.

`connect` opens a connection to the router with a read timeout. `OneRoundTrip` also needs `CLIENT.MULTI_STATEMENTS`.
"""

import time
from collections.abc import Callable
from typing import Any

import pymysql  # type: ignore[import-untyped]

Connect = Callable[[], pymysql.connections.Connection]
Work = Callable[[pymysql.cursors.Cursor], object]

NOT_COMMITTED = {1020, 1040, 1205, 1213, 1290}
UNKNOWN = {1180, 1927, 2003, 2006, 2013}  # from 2000 up: the driver's own, for a broken connection


def pause_or_raise(error: Exception) -> None:
    if error.args[0] not in NOT_COMMITTED | UNKNOWN:
        raise error
    time.sleep(0.05)


def ask(connection: pymysql.connections.Connection, sql: str, arguments: object = None) -> Any:
    """Returns the one value that the query's last statement selects."""
    with connection.cursor() as cursor:
        cursor.execute(sql, arguments)
        while cursor.nextset():
            pass
        return cursor.fetchone()[0]


def has_committed(connect: Connect, txn_id: str) -> bool:
    """Asks until the answer is final."""
    while True:
        try:
            with connect() as connection:
                status = ask(connection, "SELECT synod_txn_status(%s)", (txn_id,))
            if status == "committed":
                return True
            if status == "aborted":
                return False
            if status != "pending":
                raise LookupError(f"transaction {txn_id} is {status!r}: do not run it again")
        except pymysql.Error as error:
            pause_or_raise(error)


def commit_once(connect: Connect, work: Work) -> str:
    """Ask, then commit: runs work(cursor) until one attempt commits, and returns that attempt's ID."""
    while True:
        txn_id: str = ""
        try:
            with connect() as connection, connection.cursor() as cursor:
                connection.begin()
                txn_id = ask(connection, "SELECT synod_txn_id()")
                work(cursor)
                connection.commit()
                return txn_id
        except pymysql.Error as error:
            pause_or_raise(error)
            # The error may come from a pool that tidied up after the commit, so every one is looked up.
            if txn_id and has_committed(connect, txn_id):
                return txn_id


class OneRoundTrip:
    """Keeps a connection, and the ID of its next transaction."""

    def __init__(self, connect: Connect) -> None:
        self.connect = connect
        self.connection: pymysql.connections.Connection | None = None
        self.next_id = ""

    def commit_once(self, statements: str, arguments: object = None) -> str:
        query = f"BEGIN; {statements}; COMMIT; SELECT synod_txn_id()"
        while True:
            txn_id = ""
            try:
                if not self.connection:
                    self.connection = self.connect()
                    self.next_id = ask(self.connection, "SELECT synod_txn_id()")
                txn_id = self.next_id
                self.next_id = ask(self.connection, query, arguments)
                return txn_id
            except pymysql.Error as error:
                self.close()
                pause_or_raise(error)
                if txn_id and error.args[0] in UNKNOWN and has_committed(self.connect, txn_id):
                    return txn_id

    def close(self) -> None:
        """Closing rolls back whatever a failed query left open."""
        connection, self.connection = self.connection, None
        if connection and connection.open:
            connection.close()


def commit_by_key(connect: Connect, insert_key: Work, work: Work) -> None:
    """By key: runs insert_key(cursor) and work(cursor) in a transaction, unless the key is there."""
    while True:
        try:
            with connect() as connection, connection.cursor() as cursor:
                connection.begin()
                try:
                    insert_key(cursor)
                except pymysql.IntegrityError as error:
                    if error.args[0] != 1062:
                        raise
                    connection.rollback()
                    return
                work(cursor)
                connection.commit()
                return
        except pymysql.Error as error:
            pause_or_raise(error)
