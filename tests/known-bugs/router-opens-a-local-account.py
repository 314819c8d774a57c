"""A MariaDB account that is tied to 127.0.0.1 admits any address, through a router or binlog server beside its member.

The client calls from 127.0.0.9. Adoption keeps such accounts, and its page says only that they no longer match.

Expected: it is refused, as at the member's own port. The control goes to that port.
"""

from lib import CONTROL, Cluster, failed, verdict

cluster = Cluster().create("--lease", "3s")
primary, _ = cluster.roles()
made = cluster.script("CREATE USER dba@'127.0.0.1' IDENTIFIED BY 'p'", "GRANT ALL ON *.* TO dba@'127.0.0.1'", user=None)
ports = {"member": primary} if CONTROL else {"router": 0, "binlog server": 20}
answers = {
    name: cluster.ask("SELECT CURRENT_USER()", it, user="dba", bind_address="127.0.0.9") for name, it in ports.items()
}
verdict(
    not all(map(failed, answers.values())), f"the account was made with {made}, and from 127.0.0.9 it gets {answers}"
)
