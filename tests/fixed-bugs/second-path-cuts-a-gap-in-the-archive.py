"""`backup create` cuts a gap in the archived log if it reaches the place by another path than the archiver, which is down.

Steps, on the row store: back up, with the archiver running. Stop it, and pay. Back up through a second mount of the same
folder, while a table is made and dropped. Start the archiver. Restore to the payment.
Expected: "The log waits for it, through failovers and restarts", so every position is restored. No log was trimmed.
Happens: the positions before the second backup are never archived.
With `control` both use one path. The case `link`, with a symbolic link, passes too. It takes root.

More cases: link
"""

from lib import *

place, other = f"{WORK}/place", f"{WORK}/other"
cluster = Cluster().create("--lease", "3s", engine="rowstore")
archiver = cluster.follow(place)
cluster.sql(*ACCOUNTS.split("; "))
cluster.backup(place)
cluster.wait_for_the_archive()
archiver.terminate()
archiver.wait()
if "link" in sys.argv[3:]:
    os.symlink(place, other)
else:
    os.mkdir(other)
    succeed(command("mount", "--bind", place, other))
position = cluster.commit("UPDATE account SET balance = 70 WHERE id = 1")
cluster.sql("DELETE FROM account")
done = threading.Event()


def churn():
    while not done.wait(0.02):
        cluster.script("CREATE TABLE work (id INT PRIMARY KEY)", "INSERT INTO work VALUES (1)")
        time.sleep(0.05)
        cluster.script("DROP TABLE work", "CREATE TABLE work (id INT PRIMARY KEY)")


threading.Thread(target=churn, daemon=True).start()
time.sleep(0.5)
print(cluster.command("backup", "create", "--to", place if CONTROL else other))
done.set()
cluster.follow(place)
head = cluster.head()
wait_for("the archive", lambda: any((it["archived"] or 0) >= head for it in cluster.status()["archives"]))
verified = synod("backup", "verify", "--from", place)[0]
need("is trimmed" not in cluster.synod("tail", "--from", 1), "the log is trimmed")
status, said = Cluster("restored", PORT + 50).restore(place, "--position", position)
verdict(
    status,
    f"status is {cluster.status()['health']}, and verify exits with {verified}; the restore to position {position} exits with {status}: {said.splitlines()[-1]}",
)
