"""After a force that failed midway the kept member does take writes, and the manual's steps to abandon that force lose them.

Steps: members 2 and 3 lose power. `synod member force` loses its terminal (SIGHUP) while member 1's slow disk syncs, and never reports success.
A client pays. Members 2 and 3 come back after all, and the operator follows the last paragraph of force.md, "A lost majority".
Expected: a member that has taken writes refuses to go back, and the steps that it names keep the payment.
With `control` the command ends before it has changed anything. The engine is a case: `rowstore`, `postgres`, or else MariaDB.
With `own-disk` an empty disk is mounted at `log`, which needs loop devices.
It is played on request.

More cases: rowstore, postgres, own-disk
"""

import shutil

from toolskit import *

kind, how = (
    (Postgres, {}) if case("postgres") else (Cluster, dict(engine="rowstore" if case("rowstore") else "mariadb"))
)
cluster = kind().create("--lease", "3s", **how)
cluster.sql("CREATE TABLE paid (id INT PRIMARY KEY)", "INSERT INTO paid VALUES (1)")
wait_for("member 1", lambda: cluster.sql("SELECT * FROM paid", member=1))
cluster.power_off(2, 3)
cluster.kill("m1/log")
spawn("c/m1/log.out", SYNOD, "log", "--config", cluster.config(1), env=slow_disk(sync_ms=200))
slow_down(f"{cluster.dir}/m1/log")
time.sleep(8)
force = spawn(
    "force.out", SYNOD, "member", "force", "--dir", cluster.dir, "--fenced", "2,3", *([] if CONTROL else ["--yes"])
)
wait(
    lambda: (
        force.poll() is not None or re.search("(?s)is forcing the membership.*standing for", cluster.output(1, "log"))
    ),
    60,
    0.005,
)
force.send_signal(signal.SIGHUP)
need(force.wait() and "goes on in epoch" not in read(f"{WORK}/force.out"), "the command has succeeded")
print("the command's last line:", last_line(read(f"{WORK}/force.out")))
os.remove(f"{WORK}/slow")
is_paid = wait(lambda: not cluster.sql("INSERT INTO paid VALUES (2)", member=1), 20)
cluster.kill("m1/store", signal.SIGTERM)
cluster.kill("m1/log", signal.SIGTERM)
for file in glob.glob(f"{cluster.dir}/generation-*") + glob.glob(f"{cluster.dir}/m1/generation-*"):
    os.remove(file)
for part in ("log", "store"):
    os.rename(f"{cluster.dir}/m1/{part}", f"{WORK}/aside-{part}")
if case("own-disk"):
    os.mkdir(f"{cluster.dir}/m1/log")
    succeed(command("mkfs.ext4", "-q", "disk", "256M"))
    succeed(command("mount", "-o", "loop", "disk", f"{cluster.dir}/m1/log"))
    atexit.register(command, "umount", "--lazy", f"{cluster.dir}/m1/log")
cluster.must("down")
cluster.synod("up")
if "abandoning that would lose its commits" in cluster.output(1, "log"):
    need(not CONTROL, "a member that was never forced refuses to start")
    cluster.must("down")
    command("umount", f"{cluster.dir}/m1/log")
    for part in ("log", "store"):
        shutil.rmtree(f"{cluster.dir}/m1/{part}", ignore_errors=True)
        os.rename(f"{WORK}/aside-{part}", f"{cluster.dir}/m1/{part}")
    cluster.start(1)
    shutil.copy(wait_for("the generation", lambda: glob.glob(f"{cluster.dir}/m1/generation-*"))[0], cluster.dir)
    wait_for("the force", lambda: cluster.must("member", "force", "--fenced", "2,3", "--yes"))
    cluster.must("up")
rows = wait_for("the old majority", lambda: cluster.sql("SELECT id FROM paid"))
verdict(
    is_paid and (2,) not in rows,
    f"the command ended with {force.returncode}; payment 2 acknowledged: {bool(is_paid)}; the cluster then has {rows}, and is {cluster.status()['health']}",
)
