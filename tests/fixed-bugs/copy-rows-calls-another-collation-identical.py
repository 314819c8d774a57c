"""`scripts/copy-rows` drops each column's collation and says "identical", so that the same query then gives another answer.

It is for clusters "of any versions". Expected: the same answers, or no "identical". With `control` the table names no collation.
Set COPY_ROWS to the script's path, unless you run this from a checkout.
"""

from toolskit import *

script = os.path.abspath(os.environ.get("COPY_ROWS", "scripts/copy-rows"))
old = Cluster("old").create(engine="rowstore", members=1)
old.sql(
    f"CREATE TABLE account (id INT PRIMARY KEY, mail VARCHAR(40)) {'' if CONTROL else 'DEFAULT CHARSET=utf8mb4'}",
    "CREATE TABLE unused (id VARCHAR(9) PRIMARY KEY, code CHAR(9) COLLATE utf8mb4_bin, note TEXT, scan BLOB)",
    "INSERT INTO account VALUES (1, 'Ada@x')",
)
new = Cluster("new", PORT + 50)
new.must(
    "init",
    "--hosts",
    "127.0.0.1",
    "--port",
    new.port,
    "--engine",
    "rowstore",
    "--database",
    "d",
    *new.LOGIN,
    "--after",
    f"{old.status()['epoch']}:{old.head()}",
)
succeed(synod("log", "--config", new.config(1), "--create"))
new.up()
status, said = command(
    sys.executable,
    script,
    f"u@127.0.0.1:{old.port}",
    f"u@127.0.0.1:{new.port}",
    env={**os.environ, "FROM_PASSWORD": "p", "TO_PASSWORD": "p"},
)
need(not status, said)
answers = [it.ask("SELECT COUNT(*) FROM account WHERE mail = 'ada@x'") for it in (old, new)]
verdict(answers[0] != answers[1], f"it says `{last_line(said)}`, and the query gives {answers}")
