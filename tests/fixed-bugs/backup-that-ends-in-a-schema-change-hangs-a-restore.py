"""On MariaDB, a sound backup whose last position is a schema change hangs `restore` and `prune`, and fails `backup verify`.

Steps: back up beside schema changes, until a backup ends between a change and its result. That is usual if the backup is the
primary's, as in a cluster of one, and rare if it is a replica's. Verify the place, and restore it.
Expected: both succeed, since every backup is confirmed and the log is whole.
The bug: the replay of the older backup goes on to the result, one position too far, so the two "could not be compared". The
replay from the founding then ends with the change, and waits for its result for ever.
With `control` the schema changes end before the backup begins.
"""

from toolskit import *

cluster = with_probe(members=1)
cluster.follow(PLACE)
cluster.sql(ACCOUNTS, "INSERT INTO account SELECT seq, 100 FROM seq_4_to_30000")
cluster.backup(PLACE)


def back_up():
    """The position of a new backup."""
    cluster.sql("ALTER TABLE account FORCE")
    write(output := f"{WORK}/create.out", "")
    create = spawn(output, SYNOD, "backup", "create", "--dir", cluster.dir, "--to", PLACE)
    while not CONTROL and create.poll() is None and "copying" not in read(output):
        cluster.ask("ALTER TABLE account FORCE")
    need(create.wait() == 0, read(output))
    return int(re.search(r"is whole: .* at position (\d+)", read(output))[1])


for _ in range(1 if CONTROL else 5):
    position = back_up()
    record = json.loads(cluster.must("tail", "--from", position).splitlines()[0])
    if record.get("schema", {}).get("op") == "statement":
        break
cluster.wait_for_the_archive()
verified = synod("backup", "verify", "--from", PLACE, "--last", 2)
restored = synod("restore", "--from", PLACE, "--dir", "restored", "--port", PORT + 50, *cluster.LOGIN, timeout=90)
verdict(
    verified[0] or restored[0],
    f"the backup ends with {record.get('schema')}; verify: {last_line(verified[1])}; restore: {last_line(restored[1])}",
)
