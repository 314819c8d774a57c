"""One unreadable sector in the row store's files makes that store exit after every start, and it is never rebuilt.

Steps: stop a replica's store. From then on, reads of one 4 KiB block of its largest table file give EIO, as a bad sector
does. Every other read and every write works. Start the store whenever it is not running, as systemd would.
Expected: "Damaged files are repaired from peers unaided" (incidents.md; guarantees 3 and 17).
The bug: its scrub meets the block, and it exits with "the store's disk failed", again and again.
With `control` that block reads as zeros instead, and the member is rebuilt.
"""

from logkit import *

env = preloading(BAD_SECTOR, BAD=f'"{WORK}/bad"')
cluster = Rows().make(lease="3s")
rows = [f"INSERT INTO t VALUES ({key}, '{os.urandom(8000).hex()}')" for key in range(200)]
cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT)", *rows)
member = cluster.replicas()[0]
has_all = lambda: cluster.ask("SET synod_read = 'latest'; SELECT COUNT(body) FROM t", member, timeout=5) == ((200,),)
wait_for("the replica", has_all)
cluster.halt(member, parts=["store"], how=signal.SIGTERM)
path = max(glob.glob(f"{cluster.dir}/m{member}/store/engine/*.sst"), key=os.path.getsize)
if CONTROL:
    with open(path, "r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))
else:
    os.link(path, f"{WORK}/bad")
before = len(children)
is_back = wait(lambda: cluster.boot(member, env=env) or has_all(), 45, 1)
errors = re.findall("ERROR (.*)", cluster.output(member))
verdict(
    not is_back,
    f"{len(children) - before} starts, and it {'serves' if is_back else 'never served'} its rows; {errors[-1:]}",
)
