"""When an account that was made with SQL creates a procedure, the server grants it EXECUTE and ALTER ROUTINE on that.
Only the primary does so: replicas and restores lack the grant.
"""

from lib import CONTROL, PORT, Cluster, need, run, verdict, wait

cluster = Cluster().create()
cluster.follow("place")
cluster.backup("place")
rights = "CREATE ROUTINE" + (", ALTER ROUTINE, EXECUTE" if CONTROL else "")
cluster.sql("CREATE USER app IDENTIFIED BY 'a'", f"GRANT {rights} ON d.* TO app", user=None)
cluster.sql("CREATE PROCEDURE pay() SELECT 1", user="app", password="a")
call = lambda cluster, member: run(cluster.connect(member, user="app", password="a"), "DO synod_position(); CALL pay()")
calls = [call(cluster, member) for member in (1, 2, 3)]
verified = cluster.command("verify")
print(verified[1])
head = cluster.head()
need(wait(lambda: cluster.status()["archives"][0]["archived"] >= head), "the archive lags")
restored = Cluster("restored", PORT + 50)
status, said = restored.restore("place")
need(status == 0, said)
there = call(restored.up(), 1)
verdict(
    len(set(calls + [there])) > 1 or verified[0] != 0,
    (
        f"its creator's CALL gives {calls} on the members and {there} in a restore, which gave {said.count('WARN')} warnings; "
        f"`synod verify` exits with {verified[0]}"
    ),
)
