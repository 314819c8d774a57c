# Follows examples/commits.py. Each payment loses its first answer in another way.
import contextlib
import os
import signal
import sys

port, user, password, database, primary_pid = sys.argv[1:]
mishaps, delayed = [], []


class Unlucky(pymysql.connections.Connection):
    def commit(self):
        if mishaps:
            mishaps.pop()(self)
            raise pymysql.OperationalError(2013, "Lost connection")
        super().commit()


def answer_lost(connection):
    pymysql.connections.Connection.commit(connection)


def request_lost(connection):
    pass


def request_delayed(connection):
    # The server's end stays open, holding the locks, and gets its COMMIT after the lookup.
    delayed.append(connection._sock.dup())
    connection._force_close()


def primary_dies(connection):
    connection._execute_command(pymysql.constants.COMMAND.COM_QUERY, "COMMIT")
    os.kill(int(primary_pid), signal.SIGKILL)


def connect(**options):
    return Unlucky(
        host="127.0.0.1",
        port=int(port),
        user=user,
        password=password,
        database=database,
        autocommit=True,
        read_timeout=30,
        **options,
    )


def pay(cursor):
    cursor.execute("UPDATE accounts SET balance = balance - 1 WHERE id = 1")
    cursor.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 2")


with connect() as setup, setup.cursor() as cursor:
    cursor.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)")
    cursor.execute("INSERT INTO accounts VALUES (1, 100), (2, 100)")

# This driver hands the status over as bytes, which is an answer that the recipe does not know.
mishaps.append(answer_lost)
with contextlib.suppress(LookupError):
    commit_once(lambda: connect(use_unicode=False), pay)
    raise AssertionError("the recipe went on after an answer that it does not know")

ids = set()
for mishap in (answer_lost, request_lost, request_delayed, primary_dies):
    mishaps.append(mishap)
    ids.add(commit_once(connect, pay))
    assert not mishaps
    while delayed:
        with delayed.pop() as late, contextlib.suppress(ConnectionError):
            late.sendall(b"\x07\x00\x00\x00\x03COMMIT")

while True:
    with contextlib.suppress(pymysql.OperationalError), connect() as check, check.cursor() as cursor:
        cursor.execute("SELECT balance FROM accounts")
        print(f"{len(ids)} payments, balances {tuple(balance for (balance,) in cursor)}")
        break
