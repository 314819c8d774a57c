"""With autocommit on, a bulk execution of a prepared UPDATE commits each of its rows alone.

It can then fail with an error that means "that statement did nothing", and its ID reads `committed` for a part of it.
"""

import struct
import types

import pymysql
from lib import CONTROL, attack, must


def pack(layout, *values):
    """Makes PyMySQL's greeting say that it can send bulk executions."""
    if layout == "<iIB23s":
        values = (values[0] & ~1, values[1], values[2], bytes(19) + struct.pack("<I", 4))
    return struct.pack(layout, *values)


def check(cluster):
    pymysql.connections.struct = types.SimpleNamespace(**{**vars(struct), "pack": pack})
    session = cluster.connect()
    must(
        session,
        "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0))",
        f"INSERT t VALUES (1, 1), (2, 1), (3, {int(CONTROL)})",
    )
    session._execute_command(0x16, "UPDATE t SET n = n - 1 WHERE id = ?")
    statement = session._read_packet().get_all_data()[1:5]
    session._read_packet(), session._read_packet()
    name = must(session, "SELECT synod_txn_id()")[0][0]
    session._execute_command(
        0xFA, statement + b"\x80\x00\x03\x00" + b"".join(struct.pack("<Bi", 0, it) for it in (1, 2, 3))
    )
    try:
        session._read_query_result()
    except pymysql.Error as error:
        paid, status = cluster.ask(f"SELECT 2 - SUM(n), synod_txn_status('{name}') FROM t")[0]
        return (
            paid
            and error.args[0] != 1180
            and f"the batch got {error.args[0]}, {paid} of its 3 rows are committed, and its ID reads {status}"
        )


attack(check)
