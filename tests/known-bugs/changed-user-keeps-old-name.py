"""After COM_CHANGE_USER, as pools and proxies send it, a MariaDB session's transactions still belong to its first user.

So that user can abort them with synod_txn_status(), and the real one hears `pending` and cannot settle them.
"""

import struct

from lib import ACCOUNTS, CONTROL, Cluster, must, run, user_entry, verdict
from pymysql._auth import scramble_native_password


def change_to_writer(session):
    proof = scramble_native_password(b"p", session.salt)
    session._execute_command(
        0x11, b"u\0" + bytes([len(proof)]) + proof + b"d\0" + struct.pack("<H", 45) + b"mysql_native_password\0\0"
    )
    answer = session._read_packet()
    if answer.is_auth_switch_request():
        session.write_packet(scramble_native_password(b"p", answer.get_all_data().split(b"\0", 1)[1][:20]))
        session._read_packet()


cluster = Cluster().create(users=user_entry("reader", "p"))
cluster.sql(ACCOUNTS)
session = cluster.connect(user="u" if CONTROL else "reader")
change_to_writer(session)
txn = must(session, "BEGIN", "UPDATE account SET balance = 0 WHERE id = 1", "SELECT synod_txn_id()")[0][0]
answer = cluster.sql(f"SELECT synod_txn_status('{txn}')", user="reader")[0][0]
commit = run(session, "COMMIT")
verdict(
    answer != "pending" or commit,
    f"a reader's lookup of a writer's open transaction gave {answer}, and the COMMIT then {commit or 'OK'}",
)
