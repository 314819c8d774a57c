"""`synod follow` dies as it sends a `DROP` of two tables, which fails halfway in the cluster. Its next run passes over that.

Only the cluster has a foreign key that holds the second table. Expected: following stops there, as in the control, where it does not die.
It is played on request.
"""

from lib import CONTROL, SYNOD, must, need, preloading, spawn, verdict, wait_for
from moving import OldMariaDB

DIES = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
ssize_t send(int fd, const void *data, size_t size, int flags) {
    ssize_t sent = sendto(fd, data, size, flags, 0, 0);
    if (memmem(data, size, "DROP TABLE `a`", 14)) raise(SIGSTOP);
    return sent;
}
"""
old = OldMariaDB()
old.sql(*[f"CREATE TABLE d.{it} (id INT PRIMARY KEY)" for it in "abc"])
cluster = old.adopt()
cluster.plant(1, "ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES b (id)")
must(old.login(), "DROP TABLE a, b", "CREATE TABLE later (id INT PRIMARY KEY)")
tables = lambda: [it for (it,) in cluster.sql("SHOW TABLES", user="mover")]
first = spawn("follow.out", SYNOD, "follow", *old.ends, env=None if CONTROL else preloading(DIES))
wait_for("the first half", lambda: "a" not in tables())
need(first.wait(30) if CONTROL else first.poll() is None, "the first run has not ended as planned")
first.kill()
second = old.follow()
wait_for("the follower", lambda: second.poll() is not None or "later" in tables())
verdict("later" in tables() and "b" in tables(), f"the old server has dropped a and b, and the cluster has {tables()}")
