"""What hostile.py and members.py share: requests whose answers are recorded, and a look at every member afterwards."""

import contextlib
import functools
import itertools
import subprocess
import time

from faults import fault, together
from record import ROUTER, now
from service import DENIALS, is_lost
from sessions import FAILURES, code

HOSTILE, NEEDS_MARIADB = [], set()
SCHEMA_WORDS = ("CREATE", "ALTER", "DROP", "GRANT", "SET STATEMENT")
numbers = itertools.count(1)


def hostile(needs_mariadb=True):
    """Adds a scene to the deck. Writes must go on after it, whatever it was answered."""

    def add(play):
        name = play.__name__.replace("_", "-")
        HOSTILE.append(name)
        NEEDS_MARIADB.update([name] * needs_mariadb)

        @fault
        @functools.wraps(play)
        def episode(e):
            scene = Scene(e, name)
            try:
                play(scene, e)
            except FAILURES as error:
                e.cluster.emit(e="cut short", name=name, text=str(error)[:200])
            for session in scene.sessions:
                with contextlib.suppress(*FAILURES):
                    session.link.close()
            e.each("start", list(e.cluster.members.values()))
            e.hurt(name, lambda: None, primary=False, seconds=1.5)

    return add


def is_unknown(answer):
    return answer == 1180 or is_lost(answer)


class Scene:
    """Its tables are in the database `side`, and carry its number `n`."""

    def __init__(self, episode, name):
        self.cluster, self.clients, self.name = episode.cluster, episode.clients, name
        self.n, self.sessions = next(numbers), []

    def open(self, user="writer", at=ROUTER, **how):
        """A session, which lasts until the scene's end."""
        session = self.clients.connect(at, user=user, database="side", **how)
        self.sessions.append(session)
        session.member = at or self.clients.member_of(session)
        return session

    def send(self, session, sql):
        """The number of the error, or 0."""
        t0, answer, text = now(), 0, ""
        try:
            session.query(sql)
        except FAILURES as error:
            answer, text = code(error), str(error)[:200]
        self.cluster.emit(
            e="request", name=self.name, at=session.member, t0=t0, sql=sql[:200], answer=answer, text=text
        )
        if sql.startswith(SCHEMA_WORDS) and (is_unknown(answer) or answer == 1290):
            self.cluster.emit(e="lost change", at=session.member, t0=t0)
        return answer

    def insist(self, sql, user="writer"):
        """Sends it on a new session, and again for as long as the answer says to."""
        for _ in range(20):
            if (answer := self.send(self.open(user), sql)) not in DENIALS:
                break
            time.sleep(0.2)
        return answer

    def must(self, *statements):
        for sql in statements:
            if answer := self.insist(sql):
                raise OSError(f"{answer} for {sql[:100]}")

    def as_owner(self, member, sql):
        """On the socket file, where the system user has every privilege."""
        client = "mariadb --no-defaults --socket=mariadb.sock side -e".split()
        done = subprocess.run([*client, sql], cwd=f"{member.dir}/store", capture_output=True, text=True, check=False)
        if done.returncode:
            raise OSError(done.stderr)

    def read(self, at, sql, user="writer", seconds=20):
        """The rows of a strong read, or the number of a lasting error. None if the member gives neither in time."""
        end = now() + seconds
        while True:
            try:
                session = self.clients.connect(at, user=user, database="side")
                return self.clients.dialect.read_strongly(session, sql)
            except FAILURES as error:
                if code(error) not in DENIALS | {1049, 1180} and not is_lost(code(error)):
                    return code(error)
            if now() > end:
                return None
            time.sleep(0.2)

    def recover(self, e):
        """Waits until the cluster is well, and deals the roles anew."""
        if not (primary := self.cluster.wait_until_well()):
            self.cluster.emit(
                e="unwell", text=f"not well for 90 s in {self.name}: {self.cluster.synod('status').stdout}"
            )
            raise OSError("the cluster did not recover")
        e.choose(primary)

    def note(self, promises, what, seen, allowed=None):
        """All that was seen must be the same, and one of `allowed` if that is given."""
        self.cluster.emit(e="look", name=self.name, promises=promises, what=what, seen=seen, allowed=allowed)

    def look(self, promises, what, query, allowed=None):
        """Asks every member. The query is SQL, or a function of the member's number."""
        ask, seen = query if callable(query) else lambda at: self.read(at, query), {}
        together([lambda at=at: seen.update({at: ask(at)}) for at in self.cluster.stores()])
        self.note(promises, what, seen, allowed)
        if silent := [at for at, it in seen.items() if it is None]:
            self.cluster.emit(e="cut short", name=self.name, text=f"members {silent} did not show {what}")

    def outcomes(self, answer, if_done, if_not):
        """What a request's answer allows."""
        return [if_done, if_not] if is_unknown(answer) else [if_not] if answer else [if_done]
