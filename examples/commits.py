"""The three recipes of docs/using/transaction-ids.md, for PyMySQL. Copy this file into your program.

`connect` opens a connection to the router with a read timeout. `OneRoundTrip` also needs `CLIENT.MULTI_STATEMENTS`.
"""

import re
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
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
        row = cursor.fetchone()
        return row[0] if row else None


def roll_back(connection: pymysql.connections.Connection) -> None:
    """A pool may keep the connection open, and its next user's BEGIN would commit half a payment."""
    try:
        connection.rollback()
    except pymysql.Error:
        connection._force_close()  # Unlike close(), this hangs up even in a pool.


@contextmanager
def transaction(connect: Connect) -> Iterator[pymysql.connections.Connection]:
    """Begins a transaction, and rolls it back after any failure."""
    with connect() as connection:
        try:
            connection.begin()
            yield connection
        except BaseException:
            roll_back(connection)
            raise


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
            with transaction(connect) as connection, connection.cursor() as cursor:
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
        # The line break ends any comment behind the last statement.
        query = f"BEGIN; {statements}\n; COMMIT AND NO CHAIN NO RELEASE; SELECT synod_txn_id()"
        while True:
            txn_id = ""
            try:
                if not self.connection:
                    self.connection = self.connect()
                    # The ID must not be that of a transaction which a pool has left open.
                    ask(self.connection, "ROLLBACK AND NO CHAIN NO RELEASE")
                    self.next_id = ask(self.connection, "SELECT synod_txn_id()")
                txn_id = self.next_id
                self.next_id = ask(self.connection, query, arguments)
                if self.next_id == txn_id or not re.search(r"\d-\d", str(self.next_id)):
                    raise LookupError(f"the query did not run to its end: look transaction {txn_id} up")
                return txn_id
            except pymysql.Error as error:
                self.close()
                pause_or_raise(error)
                if txn_id and error.args[0] in UNKNOWN and has_committed(self.connect, txn_id):
                    return txn_id
            except BaseException:
                self.close()
                raise

    def close(self) -> None:
        """Rolls back whatever a failed query left open."""
        connection, self.connection = self.connection, None
        if connection:
            roll_back(connection)
            with suppress(pymysql.Error):
                connection.close()


def commit_by_key(connect: Connect, insert_key: Work, work: Work) -> None:
    """By key: runs insert_key(cursor) and work(cursor) in a transaction, unless the key is there."""
    while True:
        try:
            with transaction(connect) as connection, connection.cursor() as cursor:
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
