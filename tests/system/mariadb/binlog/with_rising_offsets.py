"""Reads the binlog from a file and an offset, and skips each event that does not end beyond the one before.

It prints the ID of each row that it keeps. An error of the server's ends it.
"""

import sys

from pymysqlreplication import BinLogStreamReader
from pymysqlreplication.row_event import WriteRowsEvent

port, user, password, file, offset = sys.argv[1:]
login = {"host": "127.0.0.1", "port": int(port), "user": user, "password": password}
place = (file, int(offset))
stream = BinLogStreamReader(
    login, 79, log_file=file, log_pos=place[1], resume_stream=True, only_events=[WriteRowsEvent]
)
for event in stream:
    if (stream.log_file, stream.log_pos) > place:
        place = (stream.log_file, stream.log_pos)
        print(*(row["values"]["id"] for row in event.rows))
