"""`member replace` of a log-only member, interrupted and run again, succeeds and adds nobody.

Steps: two full members and a log-only one. `member replace 3` is killed as it says that 3 is out. Run it again.
Expected: two full members and a log-only one again. "Each can be interrupted and run again" (incidents.md).
Happens: it exits with 0, and two voters are left. In the case `with`, which gives `--with 4`, member 4 is a full member.
With `control` it is not interrupted.

More cases: with
"""

from lib import *

cluster = Cluster().create("--lease", "3s", "--log-only", 1, members=2, engine="rowstore")
words = ["member", "replace", "3", *(["--with", "4"] if "with" in sys.argv[3:] else [])]
if not CONTROL:
    children.append(first := subprocess.Popen([SYNOD, *words, "--dir", cluster.dir], stdout=subprocess.PIPE, text=True))
    need(any("is out of the cluster" in line for line in first.stdout), "member 3 is not removed")
    first.kill()
    print("the first run went on to say:", first.stdout.read())
status, said = cluster.command(*words)
print(said, cluster.synod("status"), sep="\n")
report = cluster.status()
kinds = sorted(it["kind"] for it in report["members"])
verdict(
    status == 0 and kinds != ["full", "full", "log-only"],
    f"replace exits with {status}, the members are {kinds}, and status is {report['health']}",
)
