"""The systems under test. Each runs on loopback, and knows how to start, stop, and be asked about its replicas."""

import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from cluster import Cluster
from shell import ROOT, Failure, run, wait_until

HOST, LOGIN = "127.0.0.1", "bench"


class System:
    title = None
    protocol = "mysql"
    members: tuple[int, ...] = (1, 2, 3)
    primary = 1

    def __init__(self, folder, options):
        self.folder, self.options = folder, options

    @classmethod
    @contextmanager
    def started(cls, options):
        """A new, empty cluster, whose files go with it."""
        with tempfile.TemporaryDirectory(prefix="synod-bench-", dir=options.dir) as home:
            Path(home).chmod(0o755)
            system = cls(Path(home) / "data", options)
            try:
                system.start()
                yield system
            finally:
                system.stop()

    def port(self, member):
        return self.options.port + member

    def load_options(self):
        addresses = ",".join(f"{HOST}:{self.port(member)}" for member in self.writers)
        login = [f"--{option}={LOGIN}" for option in ("user", "password", "database")]
        return [f"--protocol={self.protocol}", f"--address={addresses}", *login]

    def sysbench_options(self) -> list[str]:
        driver = {"mysql": "mysql", "postgres": "pgsql"}[self.protocol]
        login = {"host": HOST, "port": self.port(self.primary), "user": LOGIN, "password": LOGIN, "db": LOGIN}
        return [f"--db-driver={driver}", *(f"--{driver}-{option}={value}" for option, value in login.items())]

    def ask(self, member: int, sql: str) -> list[str]:
        if self.protocol == "postgres":
            return run("psql", "-XAtF ", "-c", sql, f"postgresql://{LOGIN}:{LOGIN}@{HOST}:{self.port(member)}").split()
        login = [f"-h{HOST}", f"-P{self.port(member)}", f"-u{LOGIN}", f"-p{LOGIN}", LOGIN]
        return run("mariadb", "--no-defaults", *login, "-NBe", sql).split()

    def settle(self) -> None:
        wait_until(f"the replicas of {self.title} to catch up", self.is_settled)

    def seconds_to_settle(self) -> float:
        began = time.monotonic()
        self.settle()
        return round(time.monotonic() - began, 2)

    def check_replicas(self, totals: str) -> None:
        """Each member must give the same answer to the query `totals`."""
        answers = [self.ask(member, totals) for member in self.members]
        if any(answer != answers[0] for answer in answers):
            raise Failure(f"the members' totals differ: {answers}")


class Synod(System):
    title = "Synod's row store"
    writers = System.members
    up = []

    def __init__(self, folder, options):
        super().__init__(folder, options)
        self.cluster = Cluster(self.binary(options), folder, options.port)

    @staticmethod
    def binary(options):
        return options.binary

    def start(self):
        self.cluster.create("--user", LOGIN, "--password", LOGIN, "--database", LOGIN, *self.up, *self.options.up)
        status = self.cluster.status()
        self.epoch, self.primary = status["epoch"], status["primary"]

    def stop(self):
        self.cluster.down()

    def primary_pids(self):
        return self.cluster.pids(self.primary)

    def logged(self):
        """The bytes in the replicated log, and the transactions. Only differences count, before any trimming."""
        primary = next(member for member in self.cluster.status()["members"] if member["id"] == self.primary)
        return primary["log_bytes"], primary["chosen"]

    def is_settled(self):
        members = self.cluster.status()["members"]
        return len({member[position] for member in members for position in ("chosen", "applied")}) == 1

    def check_replicas(self, _totals):
        self.cluster.synod("verify")
        self.expect_no_failover()

    def expect_no_failover(self):
        if self.cluster.status()["epoch"] != self.epoch:
            raise Failure("the cluster failed over under the load")


class SynodOnMariaDB(Synod):
    title = "Synod on MariaDB"
    up = ["--engine=mariadb", f"--set=mariadb.options_file={ROOT / 'bench/peers/innodb.cnf'}"]


class SynodOnPostgres(Synod):
    title, protocol = "Synod on PostgreSQL", "postgres"
    up = ["--engine=postgres", f"--set=postgres.options_file={ROOT / 'bench/peers/postgresql.conf'}"]


class OtherBuild(Synod):
    @staticmethod
    def binary(options):
        return options.other


class OtherBuildOnMariaDB(OtherBuild, SynodOnMariaDB):
    pass


class Peer(System):
    kind = None
    environment = {}
    writers = (1,)

    def start(self):
        run(ROOT / "bench/peers/peer", "up", self.kind, self.folder, PEER_PORT=str(self.port(0)), **self.environment)

    def stop(self):
        if (self.folder / "kind").exists():
            run(ROOT / "bench/peers/peer", "down", self.folder)

    def primary_pids(self):
        return [int((self.folder / "n1.pid").read_text())]


class Postgres(Peer):
    title, kind, protocol = "Stock PostgreSQL", "postgres", "postgres"

    def logged(self):
        return map(int, self.ask(1, "SELECT pg_current_wal_lsn() - '0/0', pg_snapshot_xmax(pg_current_snapshot())"))

    def settle(self):
        """The goal is fixed first, because reading the payments back writes WAL too."""
        (end,) = self.ask(1, "SELECT pg_current_wal_flush_lsn()")
        replayed = f"SELECT pg_last_wal_replay_lsn() >= '{end}'"
        wait_until("the standbys to catch up", lambda: self.ask(2, replayed) == self.ask(3, replayed) == ["t"])


class MariaDB(Peer):
    title, kind, members = "one MariaDB, unreplicated", "mariadb", (1,)
    progress = "SELECT @@gtid_current_pos"
    log_counters = ("Binlog_bytes_written", "Binlog_commits")

    def logged(self):
        words = self.ask(1, f"SHOW GLOBAL STATUS WHERE Variable_name IN {self.log_counters}")
        return (int(words[words.index(counter) + 1]) for counter in self.log_counters)

    def is_settled(self):
        return len({tuple(self.ask(member, self.progress)) for member in self.members}) == 1


class SemiSyncSynced(MariaDB):
    title, kind, members = "MariaDB semi-sync, relay log synced", "semisync", System.members


class SemiSync(SemiSyncSynced):
    title, environment = "MariaDB semi-sync", {"PEER_SYNC_RELAY_LOG": "0"}


class Galera(MariaDB):
    title, kind, members = "Galera", "galera", System.members
    progress = "SHOW GLOBAL STATUS LIKE 'wsrep_last_committed'"
    log_counters = ("wsrep_replicated_bytes", "wsrep_replicated")


class GroupReplication(MariaDB):
    title, kind, members = "MySQL Group Replication", "group", System.members
    progress = "SELECT @@gtid_executed"

    def logged(self):
        sizes = self.ask(1, "SHOW BINARY LOGS")[1::3]
        count = "SELECT MAX(count_transactions_local_proposed) FROM performance_schema.replication_group_member_stats"
        return sum(map(int, sizes)), int(*self.ask(1, count))


SYSTEMS = {
    "synod": Synod,
    "synod-mariadb": SynodOnMariaDB,
    "synod-postgres": SynodOnPostgres,
    "other": OtherBuild,
    "other-mariadb": OtherBuildOnMariaDB,
    "postgres": Postgres,
    "semisync": SemiSync,
    "semisync-synced": SemiSyncSynced,
    "galera": Galera,
    "group": GroupReplication,
    "mariadb": MariaDB,
}
