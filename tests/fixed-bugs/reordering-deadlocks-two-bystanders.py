"""A reordered request's hidden insert makes another client's single `INSERT` fail with a deadlock.

Steps, on MariaDB: make account 1 busy, and have a session hold it. A sends `BEGIN; UPDATE account; INSERT entry; COMMIT`,
and waits for the account. B and C each insert that entry. The holder commits a balance at which A's update fails.
Expected: in the written order A never reaches its insert, so one of B and C succeeds at once, and the other gets 1062.
Happens: both wait for A, and one gets 1213.
In the case `limit` the table of entries is locked instead, and a `max_statement_time` of 3 s ends the insert only after 6 s.
With `control` the request begins with a comment, so it is not reordered.

More cases: limit
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS, "CREATE TABLE entries (id INT PRIMARY KEY)")
payment = lambda n: (
    f"BEGIN; UPDATE account SET balance = balance + 1 WHERE id = 1; INSERT INTO entries VALUES ({n}); COMMIT"
)
request = lambda n: ("/* as it is */ " if CONTROL else "") + payment(n)
pool, answers = ThreadPoolExecutor(4), []
for attempt in range(4):
    cluster.sql("UPDATE account SET balance = 0 WHERE id = 1")
    list(
        pool.map(
            lambda payer: cluster.script(*[payment(attempt * 1000 + payer * 150 + n) for n in range(150)]), range(4)
        )
    )
    holder, payer, entry = cluster.connect(), cluster.connect(), 9000 + attempt
    if "limit" in sys.argv[3:]:
        must(holder, "LOCK TABLES entries WRITE")
        must(payer, "SET max_statement_time = 3")
        began = time.monotonic()
        answer, took = run(payer, request(entry)), time.monotonic() - began
        verdict(took > 5.5, f"with a limit of 3 s, the answer {answer} came after {took:.1f} s")
    must(holder, "BEGIN", "UPDATE account SET balance = 2147483647 WHERE id = 1")
    bystanders = [cluster.connect() for _ in "BC"]
    first = pool.submit(run, payer, request(entry))
    time.sleep(0.003)
    others = [pool.submit(run, it, f"INSERT INTO entries VALUES ({entry})") for it in bystanders]
    time.sleep(0.01 * 4**attempt)
    must(holder, "COMMIT")
    answers.append([first.result(), *(it.result() or "OK" for it in others)])
    run(payer, "ROLLBACK")
verdict(any(1213 in it[1:] for it in answers), f"A, B and C got {answers}")
