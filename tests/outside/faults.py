"""The faults. Each starts on a well cluster, stays within what the documents assume, and ends with every member started.

P is the primary, and A, B, ... are the others in the seed's order, with log-only members last.
"""

import glob
import os
import random
import shutil
import signal
import threading
import time

from machines import Member, sh
from record import ROUTER, background, now

FAULTS = {}
NEEDS_POSTGRES = {"kill-server", "kill-backends", "pause-server", "pause-store-alone"}


def fault(play):
    FAULTS[play.__name__.replace("_", "-")] = play
    return play


class Episode:
    def __init__(self, cluster, clients, primary, dice):
        self.cluster, self.clients, self.dice = cluster, clients, dice
        self.choose(primary)
        self.parts = dice.choice([("store",), ("log",), ("store", "log")])

    def choose(self, primary):
        self.P, self.others = primary, [member for member in self.cluster.members.values() if member is not primary]
        self.dice.shuffle(self.others)
        self.others.sort(key=lambda member: not member.has_store)
        self.A, self.all = self.others[0], [primary, *self.others]
        self.minority, self.majority = self.all[: len(self.all) // 2], self.all[: len(self.all) // 2 + 1]

    def hurt(self, what, harm, primary=True, seconds=2):
        """Does the harm, and leaves it until the rest of the cluster has taken a new write."""
        t0 = now()
        harm()
        done = now()
        while now() < done + seconds or self.clients.acknowledged < done + 0.2 and now() < done + 30:
            time.sleep(0.05)
        self.cluster.emit(e="hurt", t0=t0, what=what, primary=primary, wrote=self.clients.acknowledged >= done + 0.2)

    def must_wait(self, seconds):
        """For so long there is no majority."""
        t0 = now()
        time.sleep(seconds)
        self.cluster.emit(e="no majority", t0=t0)

    def cut(self, side):
        rest = [member for member in self.all if member not in side]
        together([lambda m=m: m.deafen(rest if m in side else side) for m in self.all])

    def cut_power(self, members):
        """The disks go first, so the processes have a moment in which to confirm what was never synced."""
        for member in members:
            member.shut_disk_down()
        time.sleep(self.dice.choice([0, 0, 0.05]))
        together([lambda m=m: (m.unplug(), m.stop()) for m in members])

    def each(self, method, members=None, *arguments):
        together([lambda m=m: getattr(m, method)(*arguments) for m in members or self.all])

    def replace(self, old):
        """Says whether a new member has taken its place."""
        cluster = self.cluster
        if cluster.last_id == 9:
            return False
        cluster.last_id += 1
        new = Member(cluster, cluster.last_id)
        cluster.order("member", "add", new.id, "--host", new.host)
        new.deploy(), new.start()
        cluster.members[new.id] = new
        self.clients.join(new.id)
        old.harmed = True  # it may exit once it is out
        if is_out := cluster.order("member", "replace", old.id, "--with", new.id):
            del cluster.members[old.id]
            self.clients.leave(old.id), self.clients.on_replacement(old.id, new.id)
        return is_out

    def storm(self):
        """Schema changes without a pause, until the episode ends."""
        self.clients.schema_pause = 0
        time.sleep(self.dice.uniform(0.5, 2))


def together(jobs):
    for thread in [background(job) for job in jobs]:
        thread.join()


# Processes.


@fault
def kill(e):
    e.hurt("kill " + "+".join(e.parts), lambda: e.P.stop(*e.parts))
    e.P.start()


@fault
def kill_minority(e):
    e.hurt("kill a minority", lambda: e.each("stop", e.minority))
    e.each("start")


@fault
def kill_follower(e):
    e.hurt("kill a follower", lambda: e.A.stop(*e.parts), primary=False, seconds=5)
    e.A.start()


@fault
def kill_all(e):
    e.each("stop"), e.must_wait(0.5), e.each("start")


@fault
def kill_successors(e):
    """Each new primary too, as soon as it has taken a write, and while the last is starting."""
    for _ in range(3):
        e.hurt("kill a successor beside a restart", lambda: e.P.stop("store"), seconds=0)
        e.P.start()
        e.P = e.cluster.members.get(e.cluster.status().get("primary"), e.P)


@fault
def restart(e):
    e.hurt("SIGTERM", lambda: e.P.stop(how=signal.SIGTERM), seconds=0)
    e.P.start()


@fault
def pause(e):
    """The primary wakes with 40 more commits in its sockets."""
    frozen = threading.Event()
    for _ in range(40):
        background(e.clients.write_once, e.P.id, e.dice.choice(["one statement", "one request"]), frozen.wait)
    time.sleep(1)
    e.hurt("pause " + "+".join(e.parts), lambda: (e.P.send(signal.SIGSTOP, *e.parts), frozen.set()))
    e.P.send(signal.SIGCONT)


@fault
def pause_replicas_and_kill(e):
    e.each("send", e.others, signal.SIGSTOP, "store"), time.sleep(2), e.each("send", e.others, signal.SIGCONT)
    e.hurt("kill after a pause of all replicas", e.P.stop)
    e.P.start()


@fault
def kill_router(e):
    e.cluster.router.kill(), e.cluster.router.wait()
    e.cluster.router = e.cluster.spawn("router", "--config", f"{e.cluster.dir}/router.toml")


# PostgreSQL's server, apart from its store.


@fault
def kill_server(e):
    e.P.may_exit = True
    e.hurt("kill the server", lambda: e.P.send_to_server(signal.SIGKILL))


@fault
def kill_backends(e):
    e.P.may_exit = True
    e.hurt("kill the clients' backends", lambda: e.P.send_to_server(signal.SIGKILL, "test test"))


@fault
def pause_server(e):
    e.P.may_exit = True
    e.hurt("pause the server", lambda: e.P.send_to_server(signal.SIGSTOP))
    e.P.send(signal.SIGCONT)


@fault
def pause_store_alone(e):
    """Its server runs on, and still takes itself for the primary."""
    e.hurt("pause the store alone", lambda: e.P.processes["store"].send_signal(signal.SIGSTOP), seconds=5)
    e.P.send(signal.SIGCONT)


# Links. Clients still reach a member that is cut off, but not one that is unplugged.


@fault
def cut_off(e):
    e.hurt("cut off", lambda: e.cut(e.dice.choice([[e.P], e.minority])), seconds=e.dice.choice([2, 7]))
    e.each("heal")


@fault
def cut_off_follower(e):
    e.hurt("cut off a follower", lambda: e.cut([e.A]), primary=False, seconds=7)
    e.each("heal")


@fault
def unplug(e):
    e.hurt("unplug", e.P.unplug), e.P.heal()


@fault
def deaf(e):
    e.hurt("one-way cut: cannot hear", lambda: e.P.deafen(e.others)), e.P.heal()


@fault
def mute(e):
    e.hurt("one-way cut: is not heard", lambda: e.each("deafen", e.others, [e.P])), e.each("heal")


@fault
def bridge_and_kill(e):
    e.P.deafen([e.A]), e.A.deafen([e.P]), time.sleep(e.dice.uniform(0.3, 1.5))
    e.hurt("kill after a partial cut", e.P.stop)
    e.each("heal"), e.P.start()


@fault
def cut_from_own_log(e):
    e.hurt("store cut from its log node", lambda: e.P.drop("input", "iif lo")), e.P.heal()


@fault
def no_majority(e):
    together([lambda m=m: m.deafen([other for other in e.all if other is not m]) for m in e.all])
    e.must_wait(7), e.each("heal")


# Power.


@fault
def power_minority(e):
    e.hurt("power cut", lambda: e.cut_power(e.minority))
    e.each("boot", e.minority)


@fault
def power_majority(e):
    members = e.dice.sample(e.all, len(e.majority))
    e.cut_power(members), e.must_wait(2), e.each("boot", members)


@fault
def power_all(e):
    e.cut_power(e.all), e.must_wait(0.5), e.each("boot")


@fault
def power_all_and_vouch(e):
    """The primary does not come back until the others have gone on without it."""
    e.cut_power(e.all), e.each("boot", e.others), e.must_wait(4)
    e.hurt("vouch", lambda: e.cluster.order("member", "vouch"), primary=False)
    e.P.boot()


def stop_in_order(member):
    member.stop("store", how=signal.SIGTERM), member.stop("log", how=signal.SIGTERM)


@fault
def orderly_reboots(e):
    """With no voter to spare, the primary's machine reboots, and then another. Nobody vouches."""
    e.hurt("kill followers", lambda: e.each("stop", e.all[len(e.majority) :]), primary=False, seconds=5)
    for member in (e.P, e.A):
        stop_in_order(member), e.must_wait(1)
        e.hurt("orderly reboot", member.boot, primary=False)
    e.each("start")


@fault
def spent_tokens(e):
    """A disk of an orderly stop comes back a second time, when it lacks commits, and must not make a majority."""
    e.hurt("kill followers", lambda: e.each("stop", e.all[len(e.majority) :]), primary=False, seconds=5)
    stop_in_order(e.A), e.A.snapshot()
    e.hurt("orderly reboot", e.A.boot, primary=False)
    stop_in_order(e.A), e.A.roll_back(), e.A.boot()
    e.must_wait(7), e.each("start")


# Disks.


def erase(member, parts=("store", "log")):
    for part in parts:
        for _ in range(100):  # A server that has lost its store can still be making and removing files as it quits.
            shutil.rmtree(f"{member.dir}/{part}", ignore_errors=True)
        assert not os.path.exists(f"{member.dir}/{part}")
    member.note("lost disk", *parts)


@fault
def empty_disk(e):
    member = e.dice.choice([e.P, e.A])
    e.hurt("kill store+log", member.stop, primary=member is e.P)
    erase(member, e.parts), member.start()


@fault
def kill_in_a_rebuild(e):
    e.A.stop("store"), erase(e.A, ["store"]), e.A.start(), time.sleep(e.dice.uniform(0.2, 3))
    e.hurt("kill beside a rebuild", lambda: e.P.stop("store"))
    e.P.start()


@fault
def old_disk(e):
    member = e.dice.choice([e.P, e.A])
    member.snapshot(), time.sleep(3)
    e.hurt("kill store+log", member.stop, primary=e.cluster.status().get("primary") == member.id)
    member.roll_back()
    member.boot() if e.dice.random() < 0.5 else member.start()


@fault
def damaged_log(e):
    e.A.stop()
    path = e.dice.choice(
        [
            it
            for it in sorted(glob.glob(f"{e.A.dir}/log/**", recursive=True))
            if os.path.isfile(it) and os.path.getsize(it)
        ]
    )
    with open(path, "r+b") as file:
        offset = random.randrange(min(os.path.getsize(path), 1 << 20))
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 16]), offset)
    e.A.note(f"lost disk: a bit at {offset} of {path}", "log"), e.A.start()


@fault
def lone_copy(e):
    """A bare majority takes commits and dies. One of it returns without them, and meets those that missed them."""
    rest, is_old = e.all[len(e.majority) :], e.dice.random() < 0.7
    if is_old:
        e.A.snapshot()
    e.hurt("kill followers", lambda: e.each("stop", rest), primary=False)
    e.each("stop", e.majority)
    e.A.roll_back() if is_old else erase(e.A)
    e.A.boot() if e.dice.random() < 0.5 else e.A.start()
    e.each("start", rest), e.must_wait(7), e.each("start")


@fault
def failed_sync(e):
    """For half a second every sync fails in one of the primary's processes."""
    e.P.harmed, part = True, e.parts[0]
    e.P.note("failed disk", part), e.P.set(f"fail-{part}", True)
    e.P.failed_part = part
    time.sleep(0.5), e.P.set(f"fail-{part}", False), time.sleep(3)
    if os.path.islink(first := f"{e.P.flags}.fail-{part}.first"):
        end = now() + 20
        while os.path.exists(first) and now() < end:
            time.sleep(0.1)
        e.cluster.emit(e="failed sync", at=e.P.id, part=part, lives=os.path.exists(first))
        os.remove(first)
    e.P.harmed, e.P.may_exit = False, True  # until it is well again, since a process can be slow to end


@fault
def full_disks(e):
    for member in e.all:
        sh(f"fallocate -l {shutil.disk_usage(member.dir).free - (100 << 20)} {member.dir}/filler")
    time.sleep(5)
    for member in e.all:
        os.remove(f"{member.dir}/filler")


@fault
def slow_follower_and_kill(e):
    e.A.set("slow", True), time.sleep(4)
    e.hurt("kill beside a follower of 400 ms a sync", e.P.stop)
    e.A.set("slow", False), e.P.start()


# Large transactions and schema changes.


@fault
def kill_after_large(e):
    e.clients.write_once(ROUTER, "largest")
    e.hurt("kill after 100,000 rows", e.P.stop)
    e.P.start()


@fault
def kill_in_large(e):
    committing = threading.Event()
    background(e.clients.write_once, ROUTER, "largest", committing.set)
    committing.wait(20), time.sleep(e.dice.uniform(0, 0.6))
    e.hurt("kill in the commit of 100,000 rows", e.P.stop)
    e.P.start()


@fault
def kill_in_schema_changes(e):
    e.storm()
    e.hurt("kill amid schema changes", lambda: e.P.stop(*e.parts))
    e.P.start()


@fault
def cut_off_in_schema_changes(e):
    e.storm()
    e.hurt("cut off amid schema changes", lambda: e.cut([e.P]))
    e.each("heal")


@fault
def power_all_in_schema_changes(e):
    e.storm(), power_all(e)


@fault
def power_in_turn_in_schema_changes(e):
    """The primary first, and the others while they finish its statement."""
    e.storm(), e.cut_power([e.P]), time.sleep(e.dice.uniform(0, 0.3)), e.cut_power(e.others), e.each("boot")


# Faults that come close together.


@fault
def freeze(e):
    e.hurt("freeze " + "+".join(e.parts), lambda: e.P.send(signal.SIGSTOP, *e.parts))
    if e.dice.random() < 0.6:  # It wakes, but hears nothing yet.
        e.cut([e.P])
    e.P.send(signal.SIGCONT), time.sleep(1), e.each("heal")


@fault
def flap(e):
    """Cuts that end just as the lease does."""
    for _ in range(3):
        (
            e.cut([e.P]),
            time.sleep(e.cluster.lease * e.dice.uniform(0.4, 0.9)),
            e.each("heal"),
            time.sleep(e.dice.uniform(0, 0.6)),
        )
        e.P = e.cluster.members.get(e.cluster.status().get("primary"), e.P)


@fault
def unchosen_then_harm(e):
    """The primary gathers commits that nobody hears of, and is then harmed."""
    e.each("deafen", e.others, [e.P]), time.sleep(e.cluster.lease * e.dice.uniform(0.1, 0.5))
    how = e.dice.choice([signal.SIGKILL, signal.SIGTERM, None])
    e.P.stop(*e.parts, how=how) if how else e.cut_power([e.P])
    e.each("heal", e.others), time.sleep(e.dice.uniform(0, 1)), e.P.start() if how else e.P.boot()


@fault
def slow_syncs(e):
    slow = e.dice.choice([e.others, [e.P], e.all])
    (
        e.each("set", slow, "slow", True),
        time.sleep(2.5),
        e.P.stop(*e.parts),
        e.each("set", slow, "slow", False),
        e.P.start(),
    )


@fault
def switchovers(e):
    for _ in range(5):
        e.cluster.synod("switchover", timeout=20), time.sleep(e.dice.uniform(0, 0.5))


@fault
def stutter(e):
    """Short pauses of single processes."""
    for _ in range(25):
        member, part = e.dice.choice(e.all), e.dice.choice(["log", "store"])
        member.send(signal.SIGSTOP, part), time.sleep(e.dice.expovariate(6)), member.send(signal.SIGCONT)


def harm_or_heal(e):
    (one, other), part = e.dice.sample(e.all, 2), e.dice.choice(["log", "store"])
    steps = [
        lambda: one.deafen([other]),
        lambda: e.cut([one]),
        lambda: one.send(signal.SIGSTOP, part),
        lambda: (one.stop(part), one.start()),
        lambda: (one.stop("log"), one.start()),
        lambda: e.each("heal"),
        lambda: e.each("heal"),
        lambda: e.each("send", None, signal.SIGCONT),
        lambda: background(lambda: e.cluster.synod("switchover", timeout=5)),
    ]
    e.dice.choice(steps)()


@fault
def chaos(e):
    """Faults that overlap. No disk is harmed."""
    for _ in range(12):
        harm_or_heal(e), time.sleep(e.dice.uniform(0, 1.2))
    e.each("heal"), e.each("send", None, signal.SIGCONT)


# The operator.


@fault
def switchover(e):
    e.hurt("switchover", lambda: e.cluster.order("switchover", "--to", e.A.id), seconds=1)


@fault
def replace(e):
    if e.replace(old := e.dice.choice([e.P, e.A])):
        old.discard()
