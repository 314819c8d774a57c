"""More routers for a cluster of `logkit`. Each has a number from 7 to 9, which `cut` and `ask` take like a member's."""

from logkit import *


def add_router(cluster, number):
    text = re.sub(r"(?m)^(pid_file|reader|metrics) = .*\n", "", read(f"{cluster.dir}/router.toml"))
    file = f"{cluster.dir}/router{number}.toml"
    write(file, re.sub(r"(?m)^listen = .*", f'listen = "127.0.0.1:{cluster.port + number}"', text))
    spawn(f"{cluster.dir}/router{number}.out", SYNOD, "router", "--config", file, group=7000 + number)
    wait_for("the router", lambda: cluster.sql("SELECT 1", member=number))


def keep_asking(cluster, router):
    """A client that only reads, as a pool's health check does."""

    def ask():
        while True:
            cluster.ask("SELECT 1", router, timeout=2)
            time.sleep(0.2)

    threading.Thread(target=ask, daemon=True).start()
