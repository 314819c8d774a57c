"""A new log-only member gets the fifth vote while only two members hold the data. Two lost disks of five then lose commits.

Steps: three full members. Member 3 is off for a while, with a sound disk, and the logs are trimmed beyond it. Add two log-only
members. Members 1 and 2 then lose their disks, and member 3 is switched on. Three of five voters are sound.
Expected: the second `member add` waits for a third copy, or the acknowledged row survives (guarantees 1 to 3).
Happens: it says that member 5 votes, and the row is then on no disk.
With `control` member 3 comes back, and is rebuilt, before the members are added.
"""

from logkit import *

cluster = Rows().make(lease="3s", **SHORT_LOG).take_over()
cluster.make_primary(1)
cluster.halt(3, how=signal.SIGTERM)
position = cluster.commit("INSERT INTO probe VALUES (42)")
cluster.sql("CREATE TABLE filler (id INT PRIMARY KEY, body VARCHAR(8000))")


def is_trimmed():
    cluster.sql(*[f"DELETE FROM filler; INSERT INTO filler VALUES (1, '{os.urandom(4000).hex()}')" for _ in range(60)])
    time.sleep(3)
    starts = [int(re.search(r"_(\d+)-", os.path.basename(it))[1]) for it in glob.glob(f"{cluster.dir}/m[12]/log/*.seg")]
    return min(starts) > position + 20


wait_for("the logs to be trimmed", is_trimmed)
if CONTROL:
    cluster.boot(3)
    cluster.must("member", "wait", 3)
for member in (4, 5):
    cluster.must("member", "add", member, "--log-only", "--no-start")
    cluster.boot(member)
    status, said = cluster.command("member", "wait", member, "--timeout", "20s")
    if status:
        verdict(False, f"member {member} gets no vote: {said.splitlines()[-1]}")
print(said, cluster.synod("status"), sep="\n")
cluster.unplug(1, 2)
cluster.wipe(1)
cluster.wipe(2)
cluster.boot(1, 2, 3)
rows = wait(lambda: cluster.sql("SELECT id FROM probe WHERE id = 42", timeout=3), 40)
print(cluster.synod("status"))
verdict(not rows, f"after the loss of two disks of five, the row reads {rows}")
