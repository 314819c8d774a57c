"""The systems under test. Each is three members on loopback, and knows how to start, stop and settle."""

import json

from cluster import Cluster
from shell import ROOT, Failure, run, wait_until

HOST, LOGIN = "127.0.0.1", "bench"
MEMBERS = (1, 2, 3)
ROUTER = 0  # Its port is where a member 0's would be.


class System:
    title = None
    driver = "mysql"
    # Thread counts worth trying, by row. They lie around each peer's best on 32 cores.
    threads = {
        "zipf": [4, 16, 64, 256],
        "hot": [2, 4, 16],
        "uniform": [64, 256, 512],
        "zipf-interactive": [8, 16, 64],
        "uniform-interactive": [64, 256, 512],
    }

    def __init__(self, folder, options):
        self.folder, self.options = folder, options

    def port(self, member):
        return self.options.port + member

    def writer(self):
        return 1

    def sysbench_options(self, member):
        settings = {"host": HOST, "port": self.port(member), "user": LOGIN, "password": LOGIN, "db": LOGIN}
        return [f"--db-driver={self.driver}"] + [f"--{self.driver}-{key}={value}" for key, value in settings.items()]

    def check(self):
        """Checks of the system's own, once all the work is done."""


class Synod(System):
    title = "Synod"
    threads = {
        "zipf": [16, 64, 128, 256, 384, 512],
        "hot": [128, 192, 256],
        "uniform": [128, 256, 384, 512],
        "zipf-interactive": [32, 48, 64],
        "uniform-interactive": [128, 192, 256],
    }

    def __init__(self, folder, options):
        super().__init__(folder, options)
        self.cluster = Cluster(options.binary, folder, options.port)

    def start(self):
        login = ["--user", LOGIN, "--password", LOGIN, "--database", LOGIN]
        self.cluster.create(*login, *self.options.up)
        self.epoch = self.cluster.status()["epoch"]

    def stop(self):
        self.cluster.down()

    def pids(self):
        router = [self.folder / "router.pid"] if self.options.router else []
        return [int(file.read_text()) for file in [*self.folder.glob("m*/*.pid"), *router]]

    def writer(self):
        return ROUTER if self.options.router else self.cluster.status()["primary"]

    def is_settled(self):
        members = self.cluster.status()["members"]
        return len({member[position] for member in members for position in ("chosen", "applied")}) == 1

    def check(self):
        self.cluster.synod("verify")
        if self.cluster.status()["epoch"] != self.epoch:
            raise Failure("the cluster failed over under the load")


class Peer(System):
    kind = None
    environment = {}

    def start(self):
        run(
            ROOT / "bench/peers/peer",
            "up",
            self.kind,
            self.folder,
            PEER_PORT=str(self.options.port),
            **self.environment,
        )

    def stop(self):
        if (self.folder / "kind").exists():
            run(ROOT / "bench/peers/peer", "down", self.folder)

    def pids(self):
        return [int(file.read_text()) for file in self.folder.glob("n*.pid")]


class Postgres(Peer):
    title, kind, driver = "PostgreSQL", "postgres", "pgsql"

    def is_settled(self):
        replayed = "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= pg_current_wal_flush_lsn()"
        return run("psql", "-XAtc", replayed, f"postgresql://{LOGIN}:{LOGIN}@{HOST}:{self.port(1)}/{LOGIN}") == "2\n"


class MariaDB(Peer):
    progress = None

    def is_settled(self):
        login = ["--no-defaults", f"-h{HOST}", f"-u{LOGIN}", f"-p{LOGIN}", "-NBe"]
        return len({run("mariadb", *login, self.progress, f"-P{self.port(member)}") for member in MEMBERS}) == 1


class SemiSync(MariaDB):
    title, kind, progress = "MariaDB semi-sync", "semisync", "SELECT @@gtid_current_pos"
    # Its replicas fsync after every event, which sets the rate whatever the thread count.
    threads = {"zipf": [4, 16, 64], "hot": [16], "uniform": [64], "zipf-interactive": [16], "uniform-interactive": [64]}


class SemiSyncUnsynced(SemiSync):
    title, environment, threads = "MariaDB semi-sync, relay log unsynced", {"PEER_SYNC_RELAY_LOG": "0"}, System.threads


class Galera(MariaDB):
    title, kind, progress = "Galera", "galera", "SHOW GLOBAL STATUS LIKE 'wsrep_last_committed'"


class Etcd(Peer):
    title, kind, driver = "etcd", "etcd", None

    def etcdctl(self, member, *words):
        return json.loads(run("etcdctl", f"--endpoints={HOST}:{self.port(member)}", "-wjson", *words, ETCDCTL_API="3"))

    def revision(self, member):
        """It starts at 1, and each put adds one."""
        return self.etcdctl(member, "endpoint", "status")[0]["Status"]["header"]["revision"]

    def is_settled(self):
        return len({self.revision(member) for member in MEMBERS}) == 1


def settle(system):
    wait_until(f"the replicas of {system.title} to catch up", system.is_settled)


SYSTEMS = {
    "synod": Synod,
    "postgres": Postgres,
    "semisync": SemiSync,
    "semisync-unsynced": SemiSyncUnsynced,
    "galera": Galera,
    "etcd": Etcd,
}
