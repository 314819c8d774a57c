"""The checks of what the clients in contenders.py have recorded."""

import bisect
import collections
import itertools

from contended import HOT
from service import highest_before, is_documented, kind_of_error

NEVER = float("inf")


def holds(value, sign, bound):
    return value >= bound if sign == ">=" else value <= bound


def kind_of(t):
    return f"{t['shape']} {t.get('way', '')}".strip() + f": {t['result']}"


def leader(number):
    """An epoch's last digit names its primary."""
    return number % 10


class ContentionCheck:
    """Gives its verdicts to `hold`. A `t` is a transaction, and an `o` one of its observations."""

    def __init__(self, history, hold, is_calm):
        self.is_calm = is_calm
        self.h, self.engine = history, history["meta"][0]["engine"]
        self.hold = lambda promises, holds, what, *evidence: hold(promises, holds, "contenders: " + what, *evidence)
        self.ops = {t["op"]: t for t in history["txn"] if "op" in t}
        self.logged = {entry["txn"]: entry["pos"] for entry in history["log"]}
        self.unprepared = {t.get("txn") for t in history["txn"] if "unprepared" in t and t["code"] in (1317, 3024)}
        self.answers()
        if history["contended rows"]:
            self.rows(), self.writes(), self.lookups(), self.reads(), self.snapshots()

    def after(self, t):
        """Keeps the findings of one known issue apart from all others."""
        return ", after an interrupted preparation" * (t["txn"] in self.unprepared)

    def answers(self):
        h = self.h
        for t in h["txn"]:
            if t.get("code") == 0:
                self.hold("D1 D7 D28", False, f"a row or a value is missing, on a {t.get('role')} ({t['shape']})", t)
            elif "code" in t:
                is_stock = t.get("role") == "replica" and "serializable mode in a hot standby" in t["text"]
                is_due = is_documented(t) or is_stock
                self.hold("D28", is_due, f"{kind_of_error(h, t)} ({t['shape']})", t)
            if t.get("code") == 1180 and t.get("txn") and t["result"] == "error" and self.engine != "postgres":
                self.hold("D21", t["txn"] in t["text"], "1180 lacks the ID", t)
            if "role_now" in t:
                self.hold("D6", t["role_now"] == t["role"], f"a session went from {t['role']} to {t['role_now']}", t)
        for it in h["login"]:
            if not it["at"] and not it["offset"]:
                self.hold("D31", it["role"] == "primary", f"the router led to a {it['role']}", it)
        self.health()
        for wait in h["no majority"]:
            within = [t for t in h["txn"] if wait["t0"] < t["t0"] and t["t1"] < wait["t1"]]
            answered = [t for t in within if t["result"] == "ok" or t["obs"] and t["strong"]]
            self.hold("B2 D29", not answered, "an answer without a majority", answered[:1])

    def health(self):
        """A member that passes has begun to lead an epoch with a lease, and no later one has acknowledged a commit."""
        acks = [(t["acked"], t["epoch"] or 0) for t in self.h["txn"] if t["result"] == "ok"]
        acknowledged, lease = highest_before(acks), self.h["meta"][0]["lease"]
        for it in self.h["healthy primary"]:
            own = max((e["epoch"] for e in self.h["lease"] if e["at"] == it["at"] and e["t1"] < it["t1"]), default=-1)
            is_brief = own >= acknowledged(it["t0"] - lease / 3)
            where = "on a primary that has just been replaced" if is_brief else "on another member"
            self.hold("D54", own >= acknowledged(it["t0"]), f"/health/primary passes {where}", it)
            is_alone = any(wait["t0"] + lease < it["t0"] and it["t1"] < wait["t1"] for wait in self.h["no majority"])
            self.hold("D54", not is_alone, "/health/primary passes without a majority", it)

    def rows(self):
        first = self.h["contended rows"][0]["rows"]
        for final in self.h["contended rows"]:
            for name in first:
                self.hold("B3", final["rows"][name] == first[name], "members differ", name, final["at"])
        self.places = collections.defaultdict(list)
        for k, op in first["e"]:
            self.places[op].append(k)
        # A lone guarded statement leaves no row in e. It counts if it is in the log, and its guard holds there.
        hot, sums = (
            [t for t in self.ops.values() if t["keys"][0] < 100 and t.get("txn") in self.logged],
            collections.Counter(),
        )
        for t in sorted(hot, key=lambda t: self.logged[t["txn"]]):
            was_sent = t["result"] != "not sent"
            if t.get("bare") and was_sent and (t["result"] == "ok" or holds(sums[t["keys"][0]], *t["guard"])):
                self.places[t["op"]] = t["keys"]
            sums.update(dict.fromkeys(self.places.get(t["op"], ()), t["op"]))
        self.pos = {
            op: pos
            for op in self.places
            if (pos := self.logged.get(self.ops[op].get("txn")) or self.ops[op].get("pos"))
        }
        self.order = {k: [int(op) for op in v.split(",")[:-1]] for k, _, v in first["r"]}
        by_key = collections.defaultdict(list)
        for op, keys in self.places.items():
            for k in keys:
                by_key[k].append(op)
        for k in HOT:
            self.order[k] = sorted(by_key[k], key=lambda op: self.pos.get(op, NEVER))
        self.sums = {k: [0, *itertools.accumulate(ops)] for k, ops in self.order.items()}
        self.index = {(k, op): n for k, ops in self.order.items() for n, op in enumerate(ops)}
        for k, ops in self.order.items():
            self.hold("D1 D3 B7", sorted(ops) == sorted(by_key[k]), "a list is not its writers", k)
        for table in ("r", "h", "tok", "c", "m"):
            for k, s, *_ in first.get(table, []):
                k = int(str(k).lstrip("k"))
                if table != "h" or k < 100:
                    self.hold(
                        "D3" + " D144" * (table == "c") + " D15" * (table in "cm"),
                        s == self.sums[k][-1],
                        "a final sum is wrong",
                        table,
                        k,
                        s,
                        self.sums[k][-1],
                    )

    def writes(self):
        self.by_txn = {}
        earlier = highest_before(
            (t["acked"], self.pos[op]) for op, t in self.ops.items() if t["result"] == "ok" and op in self.pos
        )
        for op, t in self.ops.items():
            is_in = op in self.places
            self.hold("D16" + " D115" * (self.engine == "mariadb"), "miscount" not in t, "a count is wrong", t)
            if t.get("txn"):
                first = self.by_txn.setdefault(t["txn"], t)
                self.hold("D23", first is t, "an ID was given twice" + self.after(t), t, first)
                self.hold(
                    "D23 D162",
                    (t["txn"] in self.logged) == is_in,
                    f"the log and the rows disagree about an ID ({t['shape']}){self.after(t)}",
                    is_in,
                    t,
                )
            if t["result"] == "ok":
                self.hold("B1", is_in, "an acknowledged commit is missing", t)
                self.hold("B4 D6", t["role"] == "primary", "a replica's session committed", t)
                if t["at"]:
                    self.hold("B18", leader(t["epoch"] or 0) == t["at"], "two primaries in an epoch", t)
            elif t["result"] in ("not sent", "declined") or t["result"] == "error" and t["code"] != 1180:
                self.hold(
                    "B4 D20" + " D30" * (t.get("code") in (1317, 1927, 1969, 3024)),
                    not is_in,
                    f"a refused write committed ({t.get('code')})",
                    t,
                )
            if not is_in or not self.hold("D1", sorted(self.places[op]) == sorted(t["keys"]), "half a transaction", t):
                continue
            before = self.sums[t["keys"][0]][self.index.get((t["keys"][0], op), 0)]
            if "builds_on" in t:
                self.hold(
                    "D3" + " D137" * (self.engine == "rowstore"),
                    t["builds_on"] == before,
                    "it overwrote another version than it read",
                    before,
                    t,
                )
            if "guard" in t:
                self.hold("D18 D3", holds(before, *t["guard"]), "a guard did not hold", before, t)
            if t.get("pos") and op in self.pos:
                self.hold(
                    "D10", t["pos"] == self.pos[op], "synod_last_commit() is not the log's position", self.pos[op], t
                )
            if op in self.pos:
                self.hold("D10", self.pos[op] > earlier(t.get("sent", t["t0"])), "placed before an earlier commit", t)
        for k, ops in self.order.items():
            known = [self.pos[op] for op in ops if op in self.pos]
            self.hold("B7", known == sorted(set(known)), "a row's writers are not in the log's order", k)

    def lookups(self):
        self.known = {op: t["acked"] for op, t in self.ops.items() if t["result"] == "ok"}
        for it in self.h["outcome"]:
            is_early = it["status"] == "pending" and not it.get("final") and not self.is_calm(it)
            if (t := self.by_txn.get(it["txn"])) and not is_early:
                truth = "committed" if t["op"] in self.places else "aborted"
                self.hold(
                    "B15 D22" + " D24" * it.get("races", False),
                    it["status"] == truth,
                    f"{truth}, but reads {it['status']} ({kind_of(t)}){self.after(t)}",
                    it,
                    t,
                )
                if it["status"] == truth == "committed":
                    self.known[t["op"]] = min(self.known.get(t["op"], NEVER), it["t1"])

    def place(self, o):
        """The fewest and the most of its key's writers that an observation can have seen, or None if it is no state at all."""
        sums = self.sums[o["k"]]
        if "s" in o:
            n = bisect.bisect_left(sums, o["s"])
            return (n, n) if sums[n : n + 1] == [o["s"]] else None
        if "below" in o:
            return (0, bisect.bisect_left(sums, o["below"]) - 1) if o["below"] > 0 else None
        n = bisect.bisect(sums, o["above"]) if "above" in o else self.index.get((o["k"], o["has"]), len(sums)) + 1
        return (n, len(sums) - 1) if n < len(sums) else None

    def agreed(self):
        """The observations of agreed states. Each gets the bounds `lo` and `hi` on the writers that it has seen."""
        gate = dict(mariadb=" D96", postgres=" D125", rowstore=" D18")[self.engine]
        for t in self.h["txn"]:
            for o in t["obs"]:
                span = self.place(o)
                last = span and span[0] and self.ops[self.order[o["k"]][span[0] - 1]]
                if last and t["epoch"]:
                    what = f"a primary's {'strong' if t['strong'] else 'local'} session shows a later epoch"
                    self.hold("D6", (last["epoch"] or 0) <= t["epoch"], what, o, t)
                is_agreed = span and (not last or last.get("sent", NEVER) < o["t1"])
                promises = "B6 D136" + gate * (t["role"] == "primary")
                if self.hold(promises, is_agreed, f"a read shows what was never agreed ({t['shape']})", o, t):
                    o["lo"], o["hi"] = span
                    yield t, o

    def reads(self):
        seen, shown = list(self.agreed()), collections.defaultdict(list)
        for t, o in seen:
            for source in {t["at"] or "any", "any"}:
                shown[source, o["k"]].append((o["t1"], o["lo"]))
        for k, ops in self.order.items():
            shown["acknowledged", k] = [(self.known[op], n) for n, op in enumerate(ops, 1) if op in self.known]
        self.shown = {key: highest_before(pairs) for key, pairs in shown.items()}
        for t, o in seen:
            if t["at"]:
                self.hold("D8", self.has_all(o, t["at"], o["t0"]), f"rows went back on a {t['role']}", o, t)
            if t["strong"]:
                self.fresh(t, o)
            missed = next(iter(self.order[o["k"]][o["hi"] : o["hi"] + 1]), None)
            lacks = self.pos.get(missed, NEVER)
            if "min" in t:
                promises = "B12 D103" if self.engine == "postgres" else "B12 D141"
                self.hold(promises, lacks > t["min"] <= t.get("at_pos", NEVER), "below the minimum", o, t)
            if o.get("locked") and t.get("op") in self.pos and missed != t["op"]:
                promises = "D3" + " D138" * (self.engine == "rowstore")
                self.hold(promises, lacks > self.pos[t["op"]], "a locked row changed before the commit", o, t)

    def has_all(self, o, source, time):
        return o["hi"] >= self.shown[source, o["k"]](time)

    def fresh(self, t, o):
        """Reports only the worst way in which a strong read is stale."""
        promises = "D5" + " B9" * (t["role"] == "primary") + " D95" * bool(t["offset"])
        promises += " D117" * (self.engine == "postgres" and t["role"] == "replica")
        for source, time, what in [
            ("acknowledged", o["tb"], "a commit that was acknowledged before its transaction"),
            ("any", o["tb"], "what an earlier read has shown"),
            ("acknowledged", o["t0"], "a commit that was acknowledged after BEGIN"),
        ]:
            if not self.hold(
                promises, self.has_all(o, source, time), f"a {t['role']} misses {what} ({t['shape']})", o, t
            ):
                return

    def snapshots(self):
        placed = [t for t in self.h["txn"] if "at_pos" in t]
        positions = {
            at: highest_before((t["pos_t1"], t["at_pos"]) for t in placed if t["at"] == at)
            for at in {t["at"] for t in placed}
        }
        for t in self.h["txn"]:
            if not (group := [o for o in t["obs"] if o["g"] == 0 and "lo" in o]):
                continue
            where = f"on a {t['role']}"
            has = [self.order[o["k"]][o["lo"] - 1] for o in group if o["lo"]]
            lacks = [op for o in group for op in self.order[o["k"]][o["lo"] : o["lo"] + 1]]
            for op in has + lacks:
                sees = {self.index[o["k"], op] < o["lo"] for o in group if (o["k"], op) in self.index}
                self.hold("D1", len(sees) == 1, f"a snapshot {where} shows a part of a transaction", t)
            newest = max((self.pos.get(op, 0) for op in has), default=0)
            oldest = min((self.pos.get(op, NEVER) for op in lacks), default=NEVER)
            self.hold("D7", newest < oldest, f"a snapshot {where} is no prefix of the log", newest, oldest, t)
            if "at_pos" in t:
                promises = "D7" + " B10" * (t["role"] != "primary")
                self.hold(promises, newest <= t["at_pos"], f"rows newer than the position, {where}", newest, t)
                self.hold(promises, t["at_pos"] < oldest, f"rows older than the position, {where}", oldest, t)
                if t["at"]:
                    self.hold("B11", t["at_pos"] >= positions[t["at"]](t["pos_t0"]), f"the position fell {where}", t)
