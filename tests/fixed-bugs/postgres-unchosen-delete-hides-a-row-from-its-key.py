"""A replica is promoted while it makes a restart point, as a busy one nearly always does. It is cut off some seconds before that ends. A client
that still reaches it deletes a payment and looks for it. It gets no answer, and the log never chooses the deletion. The member rejoins, and is later
the primary again. The payment must still be found by its key, and a second one with that key must be refused.

No statement here needs an administrator. The control cuts the member off only after the restart point has ended.
"""

import contextlib
import threading
import time

import psycopg
from lib import CONTROL, WORK, need, verdict, wait_for
from pgmember import Members
from postgres import Postgres

SPREAD = 27  # A restart point takes 0.9 of `checkpoint_timeout`.
cluster = Members()
cluster.set_conf("checkpoint_timeout = 30s")
Postgres.create(cluster, "--lease", "10s", relays=True, postgres__options_file=f"{WORK}/options.conf")
cluster.sql(
    "CREATE TABLE payment (id int NOT NULL)",
    "INSERT INTO payment SELECT generate_series(1, 3000)",
    "VACUUM FREEZE ANALYZE payment",
)
cluster.checkpoint_all()
first, (victim, _) = cluster.roles()
mark = len(cluster.output(victim))
said = lambda words: words in cluster.output(victim)[mark:]
# Pages are written in the order of their files, so the index comes last.
cluster.sql(
    "CREATE TABLE other_work WITH (autovacuum_enabled = off) AS SELECT repeat('x', 500) FROM generate_series(1, 15000)",
    "ALTER TABLE payment ADD PRIMARY KEY (id)",
)
wait_for("a restart point", lambda: said("restartpoint starting: time"), 90)
began = time.monotonic()
cluster.make_primary(victim)
_, others = cluster.roles()
client = cluster.connect(victim)
BY_KEY = "SELECT id FROM payment WHERE id = 7"
client.execute(BY_KEY)


def delete():
    with contextlib.suppress(psycopg.Error):
        client.execute("BEGIN; DELETE FROM payment WHERE id = 7; COMMIT;" + BY_KEY)
        delete.was_answered = True


if CONTROL:
    wait_for("its end", lambda: said("restartpoint complete"))
else:
    time.sleep(max(0, began + SPREAD - 4 - time.monotonic()))
    need(not said("restartpoint complete"), "the restart point has ended early")
for link in cluster.links_of(victim):
    link.cut()
threading.Thread(target=delete, daemon=True).start()
wait_for("a new primary", lambda: "primary" in map(cluster.role, others))
for link in cluster.links_of(victim):
    link.cut(False)
cluster.roles()
need(not hasattr(delete, "was_answered"), "the deletion was answered")
has_ended = said("restartpoint complete")

cluster.make_primary(victim)
cluster.roles()
by_key, by_scan = cluster.ask(BY_KEY), cluster.ask("SELECT id FROM payment WHERE id + 0 = 7")
need(by_scan == [(7,)], "the log has chosen the deletion")
again = cluster.ask("INSERT INTO payment VALUES (7) RETURNING 'paid again'")
seen = {it: cluster.strong("SELECT count(*) FROM payment WHERE id + 0 = 7", it) for it in cluster.members}
verdict(
    by_key != [(7,)] or isinstance(again, list),
    f"the restart point {'ended' if has_ended else 'did not end'}; payment 7 by key: {by_key}, by a scan: {by_scan}; a second insert: {again}; "
    f"rows with that key: {seen}; verify exits with {cluster.command('verify')[0]}",
)
