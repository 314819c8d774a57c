"""Runs `pipelinewise-tap-mysql` once on the table `pay`, and prints the ID of each row that it gives.

The first run copies the table. Each later one goes on in the binlog from the place that the one before has saved.
"""

import json
import subprocess
import sys
from pathlib import Path

folder, port, user, password, way = sys.argv[1:]
config, catalog, state = (Path(folder, f"{way}-{name}.json") for name in ("config", "catalog", "state"))


def tap(*words):
    ran = subprocess.run(
        [Path(sys.executable).with_name("tap-mysql"), "--config", config, *words],
        capture_output=True,
        text=True,
        check=False,
    )
    if ran.returncode:
        sys.exit(ran.stderr)
    return ran.stdout


if not state.exists():
    login = {"host": "127.0.0.1", "port": int(port), "user": user, "password": password}
    config.write_text(json.dumps({**login, "engine": "mariadb", "use_gtid": way == "gtid", "filter_dbs": "synod"}))
    [stream] = [it for it in json.loads(tap("--discover"))["streams"] if it["table_name"] == "pay"]
    for entry in stream["metadata"]:
        if not entry["breadcrumb"]:
            entry["metadata"].update({"selected": True, "replication-method": "LOG_BASED"})
    catalog.write_text(json.dumps({"streams": [stream]}))
    state.write_text("{}")

for message in map(json.loads, tap("--catalog", catalog, "--state", state).splitlines()):
    if message["type"] == "RECORD":
        print(message["record"]["id"])
    elif message["type"] == "STATE":
        state.write_text(json.dumps(message["value"]))
