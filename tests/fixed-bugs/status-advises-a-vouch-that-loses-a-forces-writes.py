"""Once a kept member refuses to abandon a force, `synod status` advises a vouch that "loses nothing", and loses its writes.

Steps: members 2 and 3 lose power. `synod member force` loses its terminal, and a client pays on member 1. The others come back,
and the operator follows the manual's steps to abandon the force. Member 1 refuses. The operator does what `synod status` says.
Expected: no such advice and a refusal of the vouch, or the payment stays.
Seen: the old majority goes on without the payment. With `control` the force ends before it has changed anything.
It is played on request.
"""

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
cluster.must("down")
print(cluster.synod("up"))
# Each machine starts its own processes.
for member in (2, 3):
    cluster.start(member, parts=[it for it in ("log", "store") if not cluster.pid(f"m{member}/{it}")])
advice = wait(lambda: re.search(r".*synod member vouch.*loses nothing.*", cluster.synod("status")), 15)
print(said := cluster.synod("member", "vouch"))
if "--fenced" in said:
    print(cluster.synod("member", "vouch", "--fenced", 1))
rows = wait(lambda: cluster.sql("SELECT id FROM paid", member=2), 20)
verdict(
    is_paid and (advice or rows) and (2,) not in (rows or ()),
    f"payment 2 acknowledged: {bool(is_paid)}; a vouch advised: {bool(advice)}; the cluster then has {rows}",
)
