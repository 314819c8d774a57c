"""On MariaDB, a replica that crashes inside `CREATE FULLTEXT INDEX` loses recent rows from the table's other full-text index.

More cases: online
A table has a full-text index on `title`, and some recent rows. A replica is killed as it is about to add a second index,
and comes back. It keeps its rows, and runs the change again. In `online` it is an `ALTER ONLINE TABLE` that adds a plain index.

Expected: every member finds the rows by `MATCH (title)`.
What happens: that member finds none of them, also as the primary. `CHECK TABLE` and `synod verify` pass.
The control kills the replica once it has finished the change.
"""

from lib import *

# Kills the store at its first sync after it has noted that a change begins.
AT_THE_START = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
static int has_begun;
int rename(const char *from, const char *to) {
    has_begun |= strstr(to, "synod-schema-change") && !access("../../armed", F_OK);
    return ((typeof(rename) *)dlsym(RTLD_NEXT, "rename"))(from, to);
}
int fdatasync(int file) {
    if (has_begun && !unlink("../../armed"))
        raise(SIGKILL);
    return ((typeof(fdatasync) *)dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""
CHANGES = dict(
    create="CREATE FULLTEXT INDEX by_body ON note (body)",
    online="ALTER ONLINE TABLE note ADD INDEX (body(9))",
)
change = CHANGES[next((it for it in sys.argv[3:] if it in CHANGES), "create")]
SEARCH = "SELECT id FROM note WHERE MATCH (title) AGAINST ('invoice') ORDER BY id"

cluster = with_probe(env=preloading(AT_THE_START))
cluster.sql(
    "CREATE TABLE note (id INT PRIMARY KEY, title TEXT, body TEXT, FULLTEXT (title))",
    "INSERT INTO note VALUES (1, 'invoice', 'paid'), (2, 'invoice', 'open')",
)
cluster.rest()
member = cluster.replicas()[0]
if not CONTROL:
    cluster.arm(member)
cluster.sql(change)
if CONTROL:
    cluster.catch_up(member)
    cluster.kill(f"m{member}/store")
wait_for("the crash", lambda: not cluster.is_armed(member) and not cluster.pid(f"m{member}/store"))
need(cluster.revive(), "the member has not come back")
cluster.sql("INSERT INTO note VALUES (3, 'invoice', 'new')")
cluster.make_primary(member)
cluster.settle()
found = [cluster.sql(SEARCH, member=it) for it in (0, *cluster.members)]
verdict(
    any(len(it) != 3 for it in found),
    f"the router and the members find {found}; status and verify have found: {cluster.harm()}",
)
