"""A cluster on one machine. Each member has its own network namespace and its own ext4 image."""

import contextlib
import fcntl
import glob
import hashlib
import json
import os
import signal
import struct
import subprocess
import threading
import time
import tomllib
from pathlib import Path

HERE = "192.0.2.254"  # the clients, the router and the tools
EXT4_IOC_SHUTDOWN, NOLOGFLUSH = 0x8004587D, 2
BAD_DISK = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_set(const char *flag) { return getenv(flag) && access(getenv(flag), F_OK) == 0; }
static int fail(void) { /* leaves a link to the first process whose sync has failed */
    char link[200], process[30];
    snprintf(link, sizeof link, "%s.first", getenv("FAIL_IF")), snprintf(process, sizeof process, "/proc/%d", getpid());
    return symlink(process, link), errno = EIO, -1;
}
static int sync_badly(long call, int fd) {
    if (is_set("SLOW_IF")) usleep(400000);
    if (is_set("FAIL_IF")) return fail();
    return syscall(call, fd);
}
int fsync(int fd) { return sync_badly(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_badly(SYS_fdatasync, fd); }
"""


def sh(command, stdin=None):
    subprocess.run(command, shell=True, check=True, input=stdin, text=True, stdout=subprocess.DEVNULL)


def user_entry(name, access):
    """Its password is its name."""
    twice = hashlib.sha1(hashlib.sha1(name.encode()).digest()).hexdigest().upper()
    return f'\n[[users]]\nname = "{name}"\npassword_hash = "*{twice}"\naccess = "{access}"\n'


def serves(member):
    return member["copy"] and member["role"] in ("primary", "replica")


class Member:
    def __init__(self, cluster, number, has_store=True):
        self.has_store = has_store
        self.cluster, self.id, self.host = cluster, number, f"192.0.2.{number}"
        self.dir = f"{cluster.out}/data/m{number}"
        self.image, self.net = self.dir + ".img", f"/run/netns/m{number}"
        self.processes, self.harmed, self.lock = {}, False, threading.RLock()
        self.failed_part = None  # whose running process may have met a failed sync
        self.may_exit, self.flags = False, f"/run/m{number}"  # where a server under another account sees them
        sh(
            f"ip netns add m{number} && ip link add v{number} type veth peer name eth0 netns m{number}"
            f" && ip link set v{number} master br0 up && ip -n m{number} addr add {self.host}/24 dev eth0"
            f" && ip -n m{number} link set eth0 up && ip -n m{number} link set lo up"
            f" && truncate -s 3G {self.image} && mkfs.ext4 -q -m 0 -J size=16 {self.image} && mkdir {self.dir}"
        )
        self.mount()

    def deploy(self):
        sh(f"cp -a {self.cluster.dir}/m{self.id}/. {self.dir} && sync -f {self.dir}")

    def note(self, text, *parts):
        """Marks a place in its processes' output."""
        for part in parts or ("log", "store"):
            with open(f"{self.cluster.out}/{part}{self.id}.out", "a") as output:
                print("\n###", time.monotonic(), text, file=output)

    # Processes.

    def command(self, *words):
        """One of Synod's, on this machine."""
        return ["nsenter", f"--net={self.net}", self.cluster.binary, *words]

    def start(self, *parts):
        for part in parts or ("log", "store"):
            with self.lock, open(f"{self.cluster.out}/{part}{self.id}.out", "a") as output:
                if part not in self.processes and (self.has_store or part == "log"):
                    if part == self.failed_part and not os.path.exists(f"{self.flags}.fail-{part}"):
                        self.failed_part = None
                        self.note("sound disk", part)
                    self.processes[part] = subprocess.Popen(
                        self.command(part, "--config", f"{self.dir}/synod.toml"),
                        stdout=output,
                        stderr=output,
                        env={
                            **os.environ,
                            "LD_PRELOAD": "/run/bad-disk.so",
                            "SLOW_IF": f"{self.flags}.slow",
                            "FAIL_IF": f"{self.flags}.fail-{part}",
                        },
                    )

    def supervise(self):
        """Notes each exit that nobody asked for, and starts the process again, as systemd would."""
        with self.lock:
            for part, process in list(self.processes.items()):
                if process.poll() is not None:
                    how = dict(
                        status=process.returncode, harmed=self.harmed or self.may_exit, after=self.cluster.playing
                    )
                    self.cluster.emit(e="exit", at=self.id, part=part, **how)
                    del self.processes[part]
                    self.start(part)

    def send(self, how, *parts):
        for part, process in list(self.processes.items()):
            if not parts or part in parts:
                process.send_signal(how)
                if part == "store" and self.cluster.postgres:
                    self.send_to_server(how)

    def pids(self):
        """Of every process on this machine."""
        for path in glob.glob("/proc/[0-9]*/ns/net"):
            with contextlib.suppress(OSError):
                if os.path.samefile(path, self.net):
                    yield int(path.split("/")[2])

    def send_to_server(self, how, title=""):
        """To the processes of PostgreSQL, which runs beside the store, or to those with that in their title."""
        for pid in self.pids():
            with contextlib.suppress(OSError):
                if (
                    Path(f"/proc/{pid}/exe").readlink().name == "postgres"
                    and title in Path(f"/proc/{pid}/cmdline").read_text()
                ):
                    os.kill(pid, how)

    def stop(self, *parts, how=signal.SIGKILL):
        with self.lock:
            ending = [self.processes.pop(part) for part in parts or ("store", "log") if part in self.processes]
        for process in ending:
            process.send_signal(how)
            self.cluster.emit(e="stop", at=self.id, part=process.args[3])
        for process in ending:
            try:
                process.wait(90)
            except subprocess.TimeoutExpired:
                self.cluster.emit(e="exit", at=self.id, part=process.args[3], status="hangs at SIGTERM", harmed=False)
                process.kill(), process.wait()
        for pid in self.pids() if not self.processes else ():  # such as mariadb-backup
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)

    # Links.

    def drop(self, hook, match):
        sh(
            f"nsenter --net={self.net} nft -f -",
            f"add table ip faults\nadd chain ip faults {hook} "
            f"{{ type filter hook {hook} priority 0; }}\nadd rule ip faults {hook} {match} drop\n",
        )

    def deafen(self, others, also=""):
        hosts = ", ".join(other.host for other in others)
        self.drop("input", f"ip saddr {{ {hosts} }} {also}")

    def unplug(self):
        sh(f"ip link set v{self.id} nomaster")

    def heal(self):
        sh(f"ip link set v{self.id} master br0; nsenter --net={self.net} nft flush ruleset")

    # The disk.

    def mount(self):
        sh(f"mount -o loop,discard {self.image} {self.dir}")

    def unmount(self):
        sh(f"for n in $(seq 300); do umount {self.dir} 2>/dev/null && exit; sleep 0.1; done; exit 1")

    def shut_disk_down(self):
        """Whatever was not synced is lost, and every later write fails."""
        self.harmed = True
        self.note("failed disk")
        folder = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))
        os.close(folder)

    def forget_receipts(self):
        """What a reboot does, as far as Synod can tell."""
        for path in glob.glob(f"/dev/shm/synod-{self.cluster.id}-{self.id}-*"):
            os.remove(path)

    def boot(self):
        self.unmount(), self.mount(), self.forget_receipts(), self.heal()
        if self.harmed:
            self.note("booted")
        self.harmed = False
        self.start()

    def snapshot(self):
        """Of a running member, so that no restart tells its peers anything."""
        sh(f"fsfreeze -f {self.dir} && cp --sparse=always {self.image} {self.image}.old; fsfreeze -u {self.dir}")

    def roll_back(self):
        self.unmount(), os.rename(self.image + ".old", self.image), self.mount(), self.note("lost disk")

    def discard(self):
        self.stop(*self.processes), self.unmount(), os.remove(self.image)

    def clear_kept_rows(self):
        """As the runbook asks of the operator, once the member is well again."""
        if kept := glob.glob(f"{self.dir}/*/diverged*"):
            self.cluster.emit(e="kept", at=self.id, folders=kept)
            sh("rm -rf " + " ".join(kept))

    def set(self, flag, is_on):
        """Its syncs are slow, or fail in one process: `slow`, `fail-log` or `fail-store`."""
        open(f"{self.flags}.{flag}", "w").close() if is_on else os.remove(f"{self.flags}.{flag}")


class Cluster:
    def __init__(self, options, emit):
        self.binary, self.out, self.port, self.emit = options.synod, options.out, options.port, emit
        self.dir, self.mariadb = f"{self.out}/data/admin", options.engine == "mariadb"
        self.postgres, self.lease = options.engine == "postgres", options.lease
        os.makedirs(f"{self.out}/data")
        sh(
            "mount -t tmpfs none /dev/shm && mount -t tmpfs none /run && ip link set lo up && ip link add br0 type bridge"
            f" && ip link set br0 address 02:00:00:00:00:fe up && ip addr add {HERE}/24 dev br0"
        )
        sh("cc -shared -fPIC -xc -o /run/bad-disk.so -", BAD_DISK)
        stores = options.members - options.log_only
        self.members = {n: Member(self, n, n <= stores) for n in range(1, options.members + 1)}
        self.last_id, self.archive, self.playing = options.members, f"{self.out}/data/archive", "start"
        settings = ["store.memory=128MiB", "store.threads=2", "store.disk_reserve=128MiB", "log.disk_reserve=128MiB"]
        if options.seed % 2:  # a short log, so that members are rebuilt from checkpoints
            settings += ["log.retention_minimum=8MiB", "log.segment_size=1MiB", "store.flush_interval=2s"]
        if self.mariadb:
            Path("/run/options.cnf").write_text("[mysqld]\nevent_scheduler = ON\n")
            settings.append("mariadb.options_file=/run/options.cnf")
        hosts = [member.host for member in self.members.values()]
        words = f"--hosts {','.join(hosts[:stores])} --binlog-host {HERE} --engine {options.engine} --port {self.port}"
        words += f" --lease {round(options.lease * 1000)}ms --user test --password test --database test"
        words += f" --log-only {','.join(hosts[stores:])}" * bool(options.log_only)
        made = self.synod("init", *words.split(), *(f"--set={it}" for it in settings + options.set))
        assert made.returncode == 0, made.stderr
        self.id = tomllib.loads(Path(self.dir, "admin.toml").read_text())["cluster"]
        for member in self.members.values():
            if member.has_store and not self.postgres:  # PostgreSQL's users are roles.
                with open(f"{self.dir}/m{member.id}/synod.toml", "a") as file:
                    file.write(user_entry("reader", "read-only") + user_entry("writer", "read-write"))
            member.deploy()
            sh(f"{self.binary} log --config {member.dir}/synod.toml --create 2>&1")
            member.start()
        self.router = self.spawn("router", "--config", f"{self.dir}/router.toml")
        if self.mariadb:
            self.spawn("binlog", "--config", f"{self.dir}/binlog.toml")
        threading.Thread(target=self.supervise, daemon=True).start()

    def supervise(self):
        while True:
            time.sleep(1)
            for member in list(self.members.values()):
                member.supervise()

    def stores(self):
        """The numbers of the members that have one."""
        return [member.id for member in list(self.members.values()) if member.has_store]

    def spawn(self, name, *words, **how):
        with open(f"{self.out}/{name}.out", "a") as output:
            return subprocess.Popen(
                [self.binary, name, *map(str, words)], **{"stdout": output, "stderr": output, **how}
            )

    def synod(self, *words, timeout=180, dir=None):
        command = [self.binary, *map(str, words), "--dir", dir or self.dir]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"no answer in {timeout} s")

    def order(self, *words, **how):
        """Runs a command that must succeed, and records how it went."""
        done = self.synod(*words, **how)
        self.emit(
            e="order",
            words=[str(word) for word in words],
            status=done.returncode,
            text=(done.stdout + done.stderr)[-600:],
        )
        return done.returncode == 0

    def status(self):
        return json.loads(self.synod("status", "--json").stdout or "{}")

    def wait_until_well(self, seconds=90):
        """The primary, once every member votes, serves and holds a copy. None if that takes too long."""
        start = time.monotonic()
        while time.monotonic() < start + seconds:
            status = self.status()
            members = status.get("members", [])
            if members and all(m["voter"] and (m.get("kind") == "log-only" or serves(m)) for m in members):
                for member in self.members.values():
                    member.clear_kept_rows()
                if status["health"] == "healthy":
                    return self.members[status["primary"]]
            time.sleep(0.3)
