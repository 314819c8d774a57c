"""On MariaDB, `synod tail` prints a `DROP` that has taken a table just as it prints one that has changed nothing.

Steps: send `DROP TABLE gone, missing` twice. The first drops `gone`, and the second nothing. Both fail with 1051.
Expected: their lines differ in more than the error's text, since a reader must apply the first, and must skip a change without effect.
Before the fix: each is the statement and `"error": 1051`. Nothing marks the second as void, though its ID reads so.
With `control` the first says `IF EXISTS`, and succeeds.
"""

import json

from lib import CONTROL, Cluster, need, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE gone (id INT PRIMARY KEY)")
start = cluster.head() + 1
cluster.script(f"DROP TABLE {'IF EXISTS' if CONTROL else ''} gone, missing", "DROP TABLE gone, missing")
need(not cluster.sql("SHOW TABLES"), "the table is still there")
lines = [json.loads(it) for it in cluster.must("tail", "--from", start).splitlines()]
need(len(lines) == 4, lines)
outcomes = [cluster.sql(f"SELECT synod_txn_status('{it['id']}')")[0][0] for it in lines[::2]]
for line in lines:
    for fields, names in ((line, ("id", "position", "time")), (line["schema"], ("of", "message", "sql"))):
        for name in names:
            fields.pop(name, None)
first, second = lines[1]["schema"], lines[3]["schema"]
is_told = CONTROL or first.get("dropped_tables") == "`d`.`gone`"
verdict(
    "void" in first or not second.get("void") or not is_told,
    f"the IDs read {outcomes}, and the results are {lines[1]} and {lines[3]}",
)
