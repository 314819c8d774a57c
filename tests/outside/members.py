"""Members that must not be believed: one with a wrong row, and one that has been removed."""

import contextlib
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from faults import erase
from record import now
from scenes import hostile
from sessions import FAILURES

RIGHT, WRONG = [[100]], [[900]]


@hostile()
def planted_row_beside_a_rebuild(s, e):
    """A gets a wrong row behind the log's back, and B loses its disk. With a short log B may then copy A's rows."""
    table = f"account{s.n}"
    balance = f"SELECT balance FROM {table}"
    s.must(f"CREATE TABLE {table} (id INT PRIMARY KEY, balance INT)", f"INSERT {table} VALUES (1, 100)")
    s.look("B3", "the balance at first", balance, [RIGHT])
    time.sleep(3)  # A new table is compared at once.
    suspects, t0 = e.others[:2], now()
    plant = f"UPDATE {table} SET balance = 900; FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS"
    s.as_owner(e.A, "SET wsrep_on = OFF, sql_log_bin = OFF; " + plant)
    try:
        suspects[1].stop("store"), erase(suspects[1], ["store"]), suspects[1].start()
        s.read(suspects[1].id, balance, seconds=60)
        s.insist(f"ALTER TABLE {table} COMMENT 'compare me'")
        named, end = None, now() + 90
        while now() < (named + 20 if named else end):
            seen = {member.id: s.read(member.id, balance, seconds=0) for member in e.all if member.has_store}
            s.note("B3 D50", "the balance on a member that had it right", {e.P.id: seen[e.P.id]}, [RIGHT])
            if all(it == RIGHT for it in seen.values()) or seen[e.P.id] == WRONG:
                named = now()
                break
            named = named or (e.cluster.status().get("differences") and now())
            time.sleep(0.5)
        s.note("D50", "whether the wrong row was named or mended in 90 s", dict(status=bool(named)), [True])
        # Without a sound majority it is for the operator, who does as the runbook says.
        if untrusted := [member for member in suspects if s.read(member.id, balance) != RIGHT]:
            e.each("stop", untrusted, "store")
            for member in untrusted:
                erase(member, ["store"])
            e.each("start")
        s.recover(e)
        s.look("B3 D50", "the balance in the end", balance, [RIGHT])
        end = now() + 60
        while e.cluster.status().get("differences") and now() < end:
            time.sleep(0.5)
    finally:
        e.cluster.emit(e="planted", t0=t0, suspects=[member.id for member in suspects])


@contextlib.contextmanager
def removed(e):
    """A member that was replaced while it was down, and knows nothing of that. None if that could not be done."""
    old = e.dice.choice([e.P, e.A])
    e.hurt("kill store+log", old.stop, primary=old is e.P)
    if not e.replace(old):
        yield None
        return
    old.note("no member")
    time.sleep(2)  # for its clients to leave
    try:
        yield old
    finally:
        old.discard()


def pay(s, table, session):
    """A payment that is acknowledged must be on the members."""
    answer = s.send(session, f"INSERT INTO {table} VALUES (1)") if session else 1040
    allowed = s.outcomes(answer, [[1]], [])
    s.look("B1 B4 D70", f"a payment that got {answer}, by way of a removed member", f"SELECT * FROM {table}", allowed)


@hostile(needs_mariadb=False)
def removed_member_returns(s, e):
    s.must(f"CREATE TABLE paid{s.n} (id INT PRIMARY KEY)")
    with removed(e) as old:
        if old:
            old.start()
            rows = s.read(old.id, "SELECT COUNT(*) FROM test.accounts", seconds=6)
            s.note(
                "D5 D70", "whether a removed member answered a strong read", {old.id: isinstance(rows, list)}, [False]
            )
            session = None
            with contextlib.suppress(*FAILURES):
                session = s.open(at=old.id)
            pay(s, f"paid{s.n}", session)


def force_alone(old):
    """Its keeper has only its disk and the stock binary, and turns TLS off for a moment so as to give it orders."""
    config, admin = Path(old.dir, "synod.toml"), Path(old.dir, "admin.toml")
    own, port = config.read_text(), old.cluster.port + old.id

    def on_loopback(text):
        return re.sub(
            r"\[tls\]\n(\w+ = .*\n)*|binlog = \".*\n", "", re.sub(r"0\.0\.0\.0|10\.77\.0\.\d+", "127.0.0.1", text)
        )

    config.write_text(on_loopback(own))
    peer = f'[[peers]]\nid = {old.id}\nlog = "127.0.0.1:{port + 10}"\nstore = "127.0.0.1:{port + 20}"\nsql = "127.0.0.1:{port}"\n'
    admin.write_text(on_loopback(Path(old.cluster.dir, "admin.toml").read_text()).split("[[peers]]")[0] + peer)
    old.start()
    others = ",".join(str(number) for number in range(1, 10) if number != old.id)
    command, end = old.command("member", "force", "--fenced", others, "--yes", "--config", admin), now() + 40
    while (done := subprocess.run(command, capture_output=True, text=True, check=False)).returncode and now() < end:
        time.sleep(1)
    old.stop(), config.write_text(own), old.start()
    if done.returncode:
        raise OSError(done.stderr[-200:])


@hostile(needs_mariadb=False)
def removed_member_leads_alone(s, e):
    """A router and an administrator have their folders from before the removal, and the router hears that member first."""
    s.must(f"CREATE TABLE paid{s.n} (id INT PRIMARY KEY)", f"CREATE TABLE asked{s.n} (id INT PRIMARY KEY)")
    s.look("B3", "rows before the removal", f"SELECT * FROM asked{s.n}", [[]])
    before = shutil.copytree(e.cluster.dir, f"{e.cluster.dir}-{s.n}", ignore=shutil.ignore_patterns("*.pid"))
    time.sleep(1.5)  # for the tables to reach its disk
    with removed(e) as old:
        if not old:
            return
        old.deafen(e.cluster.members.values())
        force_alone(old)
        if s.read(old.id, "SELECT synod_txn_id()", seconds=30) is None:
            raise OSError("the forced member does not serve")
        with open(os.path.join(e.cluster.out, "old-router.out"), "a") as output:
            command = old.command("router", "--config", f"{before}/router.toml")
            old.processes["router"] = subprocess.Popen(command, stdout=output, stderr=output)
        time.sleep(1)
        session = None
        with contextlib.suppress(*FAILURES):
            session = s.open(at=old.id, offset=-old.id, timeout=5)
        old.heal(), time.sleep(12)
        pay(s, f"paid{s.n}", session)
        payer = s.open()
        txn = payer.value("SELECT synod_txn_id()")
        if not s.send(payer, f"INSERT INTO asked{s.n} VALUES (1)"):
            command = [e.cluster.binary, "txn", txn, "--config", f"{before}/admin.toml"]
            said = subprocess.run(command, capture_output=True, text=True, check=False).stdout
            s.note("B15 D70", "whether `synod txn` calls a commit aborted", dict(txn="aborted" in said), [False])
