"""A sole MariaDB member that writes its pages through the kernel's cache, and keeps few of them in its own."""

import lib

lib.MEMBERS = (1,)
from lib import wait_for
from stresskit import Rig

CNF = """innodb_buffer_pool_size = 12M
innodb_log_file_size = 160M
innodb_max_dirty_pages_pct = 99.9
innodb_adaptive_flushing = 0
innodb_old_blocks_time = 0
innodb_lru_scan_depth = 100"""


class SoleMember(Rig):
    def __init__(self, *options, method="fsync"):
        cnf = "\n".join([CNF, f"innodb_flush_method = {method}", *options])
        log = dict(log__segment_size="4MiB", log__retention_minimum="4MiB", log__retention_budget="64MiB")
        super().__init__("mariadb", size="900M", cnf=cnf, options=("--members", 1), lease="5s", **log)
        self.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT)", "INSERT account VALUES (1, 0)")
        self.sql("CREATE TABLE history (id INT PRIMARY KEY, body VARCHAR(3000))")
        for start in range(0, 6000, 1000):
            self.sql(f"INSERT history SELECT seq, REPEAT('x', 3000) FROM seq_{start + 1}_to_{start + 1000}")

    def pay(self):
        return self.ask("UPDATE account SET balance = balance + 1", n=1, timeout=8) == ()

    def push_pages_out(self):
        """The account's page stays in use and dirty, which holds the checkpoint back."""
        for start in range(0, 6000, 300):
            self.pay()
            self.ask(f"SELECT SUM(CRC32(body)) FROM history WHERE id BETWEEN {start} AND {start + 300}", n=1)

    def await_writes(self):
        def serves():
            if self.c.role(1) != "primary":
                self.c.synod("member", "vouch", timeout=5)
            return self.pay()

        wait_for("the member", serves, 70)
