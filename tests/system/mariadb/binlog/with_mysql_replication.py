"""Follows a cluster with `mysql-replication`, and prints the ID of each payment until it meets the payment 0.

It leaves after every few transactions, and comes back at the last one that it had whole: by GTID, and by file and
offset, in turn.
"""

import sys
import time

import pymysql
from pymysqlreplication import BinLogStreamReader, binlogstream
from pymysqlreplication.event import MariadbGtidEvent, XidEvent
from pymysqlreplication.row_event import WriteRowsEvent

# The library would reconnect by itself, and with GTIDs to where it first began, whatever the server.
binlogstream.MYSQL_EXPECTED_ERROR_CODES.clear()

port, user, password, authority = sys.argv[1:]
login = {"host": "127.0.0.1", "port": int(port), "user": user, "password": password, "ssl": {"ca": authority}}
gtid, file, offset = "", None, None
payments = []


def read_some(by_gtid):
    global gtid, file, offset
    start = {"auto_position": gtid} if by_gtid else {"log_file": file, "log_pos": offset, "resume_stream": True}
    if not gtid:
        with pymysql.connect(**login) as connection, connection.cursor() as cursor:
            cursor.execute("SHOW BINARY LOGS")
            start = {"log_file": cursor.fetchone()[0], "log_pos": 4, "resume_stream": True}
    is_mariadb = "auto_position" in start
    stream = BinLogStreamReader(login, 77, blocking=True, is_mariadb=is_mariadb, verify_checksum=True, **start)
    transactions, ids = 0, []
    for event in stream:
        assert event._is_event_valid, event
        if isinstance(event, MariadbGtidEvent):
            begun, ids = event.gtid, []
        elif isinstance(event, WriteRowsEvent) and event.table == "payments":
            ids += [row["values"]["id"] for row in event.rows]
        elif isinstance(event, XidEvent):
            gtid, file, offset = begun, stream.log_file, stream.log_pos
            payments.extend(ids)
            transactions += 1
            if transactions == 200 or 0 in ids:
                break
    stream.close()


turn = 0
while 0 not in payments:
    turn += 1
    try:
        read_some(by_gtid=turn % 2 == 0)
    except (pymysql.Error, OSError) as error:
        # A packet out of order, for one, is the server's fault and no outage.
        is_outage = isinstance(error, pymysql.OperationalError) or not isinstance(error, pymysql.DatabaseError)
        if error.args[:1] == (1236,) or not is_outage:
            raise
        time.sleep(0.1)
print(*payments)
