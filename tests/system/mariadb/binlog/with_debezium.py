"""Follows a cluster with Debezium's MySQL connector, and prints each payment until it meets the payment 0.

A line has the payment's ID, and `r` if it came from the snapshot or `c` if from the stream.
"""

import json
import os
import sys

from pydbzengine import BasePythonChangeHandler, DebeziumJsonEngine

port, user, password, setting = sys.argv[1:]
properties = {
    "name": "reader",
    "topic.prefix": "ledger",
    "connector.class": "io.debezium.connector.mysql.MySqlConnector",
    "database.hostname": "127.0.0.1",
    "database.port": port,
    "database.user": user,
    "database.password": password,
    "database.server.id": 78,
    "table.include.list": "synod.payments",
    "include.schema.changes": "false",
    "offset.storage": "org.apache.kafka.connect.storage.MemoryOffsetBackingStore",
    "schema.history.internal": "io.debezium.relational.history.MemorySchemaHistory",
    **dict([setting.split("=")]),
}


class Printer(BasePythonChangeHandler):
    def handleJsonBatch(self, records):
        for record in records:
            change = json.loads(str(record.value()))["payload"]
            # The connector's threads log to the same pipe, so a line must be written at once.
            os.write(1, f"\npayment {change['after']['id']} {change['op']}\n".encode())
            if change["after"]["id"] == 0:
                os._exit(0)


DebeziumJsonEngine(properties, Printer()).run()
