"""Sessions, through a stock driver for each of the two protocols. The record has MariaDB's error numbers on every engine."""

import decimal
import os
import random
import re
import select
import struct

import psycopg
import pymysql
from psycopg.pq import ConnStatus, DiagnosticField, ExecStatus

from service import is_lost

LOST, GARBLED, UNKNOWN = 2013, 2027, 1105
GONE = (  # how the drivers say, with no number, that a connection is gone or was never made
    r"^\(0, ''\)$|server closed the connection|connection is (closed|lost)|no connection to the server|timeout expired"
    r"|could not (send|receive) data|Connection (refused|reset|timed out)|No route to host|connection socket closed"
)
LOGINS = {  # libpq gives no SQLSTATE for a refused login. Any other text is an undocumented error.
    "the database system is (starting up|shutting down|in recovery mode|not (yet )?accepting connections)": 1040,
    "this member is still recovering|this role may have changed|The cluster has no primary": 1040,
    "terminating connection due to administrator command": 1927,
}
NUMBERS = {  # for each SQLSTATE of PostgreSQL's, the error that promises the same
    "08007": 1180,
    "25006": 1290,
    "25P02": 1213,
    "40001": 1020,
    "40P01": 1213,
    "42501": 1142,
    "42601": 1064,
    "42703": 1054,
    "42883": 1305,
    "42P01": 1146,
    "53100": 1040,
    "55P03": 1205,
    "57014": 1317,
    "57P01": 1927,
    "P0001": 1644,
}
WHOLE_NUMBERS = {20, 21, 23, 1700}  # PostgreSQL's types of integers, and of their sums


class PostgresError(Exception):
    """Has a number and a text, as PyMySQL's errors do."""


ERRORS = (pymysql.Error, PostgresError)
FAILURES = (*ERRORS, psycopg.OperationalError, OSError)


def code(error):
    if isinstance(error, ERRORS) and error.args and isinstance(error.args[0], int) and error.args[0]:
        return error.args[0]
    return LOST if isinstance(error, OSError) or re.search(GONE, str(error)) else GARBLED


class Session:
    """A subclass has `answers`, which gives for each statement its rows or else its count."""

    def __init__(self, at, port, emit, timeout=12, database="test", user="test", password=None, is_patient=False):
        """A patient one waits as long for its login as for an answer. That is for those who have no second try."""
        self.at, self.emit, self.ready, self.timeout, self.is_patient = at, emit, False, timeout, is_patient
        self.open(
            database, host=f"192.0.2.{at}" if at else "127.0.0.1", port=port + at, user=user, password=password or user
        )

    def results(self, sql):
        return [answer for answer in self.answers(sql) if isinstance(answer, list)]

    def query(self, sql):
        return [row for rows in self.results(sql) for row in rows]

    def value(self, sql):
        value = self.query(sql)[0][0]
        if isinstance(value, bytes):
            value = value.decode()
            self.emit(e="binary", at=self.at, sql=sql, value=value)
        return value


class MySqlSession(Session):
    def open(self, database, **login):
        self.link = pymysql.connect(
            **login,
            database=database,
            autocommit=True,
            connect_timeout=self.timeout if self.is_patient else 1,
            read_timeout=self.timeout,
            write_timeout=self.timeout,
            client_flag=pymysql.constants.CLIENT.MULTI_STATEMENTS,
        )
        self.id, self.kept = self.link.thread_id(), {}

    def answers(self, sql):
        cursor = self.link.cursor()
        cursor.execute(sql)
        while True:
            yield (
                [[int(v) if isinstance(v, decimal.Decimal) else v for v in row] for row in cursor.fetchall()]
                if cursor.description
                else cursor.rowcount
            )
            if not cursor.nextset():
                return

    def prepared(self, sql):
        """By the binary protocol, with parameters, and at times with a cursor. Statements are kept. Every column must be a number."""
        link, numbers = self.link, r"(?:(?<== )|(?<=\+ ))\d+"
        values, sql = [int(it) for it in re.findall(numbers, sql)], re.sub(numbers, "?", sql)
        kept = self.kept
        if sql not in kept:
            if len(kept) > 60:
                link._execute_command(0x19, struct.pack("<I", kept.pop(random.choice(list(kept)))))
            link._execute_command(0x16, sql)
            try:
                _, kept[sql], columns, count = struct.unpack_from("<BIHH", link._read_packet().get_all_data())
            except pymysql.Error as error:
                error.is_of_a_preparation = True
                raise
            for _ in range(columns + bool(columns) + count + bool(count)):
                link._read_packet()
        n, cursor = len(values), sql.startswith("SELECT") and random.random() < 0.3
        bound = bytes((n + 7) // 8) + b"\1" + b"\x08\0" * n + struct.pack(f"<{n}q", *values)
        link._execute_command(0x17, struct.pack("<IBI", kept[sql], cursor, 1) + bound * bool(n))
        first = link._read_packet()
        if first.is_ok_packet():
            return first.get_all_data()[1]
        kinds = [link._read_packet().get_all_data()[-6] for _ in range(first.get_all_data()[0])]
        if link._read_packet().get_all_data()[3] & 64:
            link._execute_command(0x1C, struct.pack("<II", kept[sql], 100))
        rows = []
        while not (packet := link._read_packet()).is_eof_packet():
            assert not any(packet.read(1 + (len(kinds) + 9) // 8)), "NULL"
            cell = lambda size: (
                int.from_bytes(packet.read(size), "little") if size else int(packet.read_length_coded_string())
            )
            rows.append([cell({3: 4, 8: 8}.get(kind)) for kind in kinds])
        return rows

    def pipelined(self, statements):
        """Sends all before it reads an answer. Raises the first error, and records the others."""
        self.link._write_bytes(b"".join(struct.pack("<I", len(sql) + 1) + b"\3" + sql.encode() for sql in statements))
        errors = []
        for _ in statements:
            self.link._next_seq_id = 1
            try:
                self.link._read_packet()
            except ERRORS as error:
                errors.append(error)
                if is_lost(code(error)):
                    break
        for error in errors[1:]:
            self.emit(e="later error", at=self.at, code=code(error), text=str(error)[:200])
        if errors:
            raise errors[0]

    def send_empty_command(self, command):
        self.link._sock.sendall(bytes([1, 0, 0, 0, command]))
        self.link._sock.settimeout(0.2), self.link._sock.recv(100)

    def drop(self):
        self.link._force_close()


class PostgresSession(Session):
    """A schema stands for a database.

    Requests go through psycopg's binding of libpq, since its cursors have no timeout and drop the answers before an error.
    """

    def open(self, database, options="", **login):
        self.login = dict(database=database, **login)
        options = f"-c search_path={database} {options}"
        try:
            self.link = psycopg.connect(
                **login,
                dbname="test",
                options=options,
                autocommit=True,
                connect_timeout=self.timeout if self.is_patient else 2,
                sslmode="disable",
            )
        except psycopg.OperationalError as error:
            if not (refusal := re.search(r"(?:FATAL|ERROR): +(.*)", str(error))):
                raise
            number = next((it for words, it in LOGINS.items() if re.match(words, refusal[1])), UNKNOWN)
            raise PostgresError(number, f"at the login: {refusal[1]}") from error
        self.id = self.link.info.backend_pid

    def wait(self, event):
        poll = select.poll()
        poll.register(self.link.pgconn.socket, event)
        if not poll.poll(self.timeout * 1000):
            self.drop()
            raise TimeoutError("timed out")

    def next_result(self):
        while self.link.pgconn.is_busy():
            self.wait(select.POLLIN), self.link.pgconn.consume_input()
        return self.link.pgconn.get_result()

    def answers(self, sql):
        return self.exchange(sql, self.link.pgconn.send_query)

    def prepared(self, sql):
        """By the extended protocol."""
        return list(self.exchange(sql, lambda text: self.link.pgconn.send_query_params(text, None)))[-1]

    def pipelined(self, statements):
        """Sends all before one Sync. Gives each one's answer, or raises the first error."""
        while self.next_result():
            pass
        link, results = self.link.pgconn, []
        link.enter_pipeline_mode()
        for sql in statements:
            link.send_query_params(sql.encode(), None)
        link.pipeline_sync()
        try:
            while not results or results[-1].status != ExecStatus.PIPELINE_SYNC:
                if result := self.next_result():
                    results.append(result)
                elif link.status == ConnStatus.BAD:
                    raise ConnectionError("closed in a pipeline")
        except FAILURES:
            for result in results[: len(statements)]:  # A statement's error counts though the connection then ended.
                answer_of(result)
            raise
        link.exit_pipeline_mode()
        return [answer_of(result) for result in results[:-1]]

    def exchange(self, sql, send):
        while self.next_result():  # what followed an error
            pass
        send(sql.encode())
        while self.link.pgconn.flush():
            self.wait(select.POLLOUT)
        while result := self.next_result():
            if sql == "COMMIT" and result.command_status == b"ROLLBACK":
                raise PostgresError(NUMBERS["25P02"], "COMMIT was answered with ROLLBACK")
            yield answer_of(result)

    def send_empty_command(self, command):
        os.write(self.link.pgconn.socket, bytes([command, 0, 0, 0, 4]))
        self.timeout = 0.2
        self.wait(select.POLLIN)

    def drop(self):
        self.link.close()


def answer_of(result):
    if result.status == ExecStatus.FATAL_ERROR:
        state = (result.error_field(DiagnosticField.SQLSTATE) or b"").decode()
        text = result.error_message.decode()
        raise PostgresError(NUMBERS.get(state, UNKNOWN), f"{state} {text}") if state else PostgresError(text)
    return rows_of(result) if result.status == ExecStatus.TUPLES_OK else result.command_tuples or 0


def rows_of(result):
    def cell(row, column):
        text = result.get_value(row, column)
        return None if text is None else int(text) if result.ftype(column) in WHOLE_NUMBERS else text.decode()

    return [[cell(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
