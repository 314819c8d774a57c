"""A binlog reader gets the final error 1236 because the one log node that still has its place is down for 8 s.

Steps, on MariaDB: one replica has a larger `log.retention_minimum` than the others. Write until they have trimmed the first
payment. A reader gets it all the same. Stop that replica's log node for 8 s, and read again meanwhile, and afterwards.
Expected: the reader waits, or gets an error after which it tries again. It "resumes after any fault".
Happens: it gets 1236, which stops a stock replica. The same read works afterwards.
With `control` the log node stays up.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", **dict(SHORT_LOG, log__retention_budget="1GiB"))
cluster.sql(ACCOUNTS, "CREATE TABLE filler (id INT PRIMARY KEY, body TEXT)")
((gtid,),) = cluster.sql("SELECT @@gtid_binlog_pos", member=20)
file = cluster.sql("SHOW BINARY LOGS", member=20)[0][0]
cluster.commit("UPDATE account SET balance = 4711 WHERE id = 1")
long = cluster.replicas()[0]
cluster.kill(f"m{long}/log", signal.SIGTERM)
write(
    cluster.config(long), re.sub(r'retention_minimum = ".*"', 'retention_minimum = "64MiB"', read(cluster.config(long)))
)
cluster.start(long, parts=["log"])
# This is more than a log node keeps in memory.
for _ in range(5):
    cluster.sql(*[f"REPLACE INTO filler VALUES ({it}, '{os.urandom(20000).hex()}')" for it in range(60)])
    time.sleep(2)


def stream():
    where = ("--no-defaults", "--read-from-remote-server", "-h127.0.0.1", "-P", PORT + 20, "-uu", "-pp")
    _, said = command(
        "mariadb-binlog", *where, "-v", "--to-last-log", f"--start-position={gtid}", "--skip-gtid-strict-mode", file
    )
    return "the payment" if "@2=4711" in said else one_line(re.findall("ERROR.*", said) or said[-200:])


need((before := {stream() for _ in range(10)}) == {"the payment"}, f"with all members up, readers get {before}")
if not CONTROL:
    cluster.kill(f"m{long}/log", signal.SIGTERM)
    threading.Timer(8, cluster.start, [long], dict(parts=["log"])).start()
during = stream()
time.sleep(8)
after = stream()
verdict("trimmed" in during and after == "the payment", f"the reader got {during}, and afterwards {after}")
