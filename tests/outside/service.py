"""The checks that need no final rows: of availability, of the answers themselves, and of the logs."""

import bisect
import collections
import itertools
import re

DENIALS = {1020, 1040, 1041, 1205, 1213, 1290, 1317, 1412, 1927}
CLOSED = {2003, 2006, 2013}  # A driver's other errors say that an answer had the wrong shape.
DOCUMENTED = DENIALS | CLOSED | {1180}
DEADLINES, LATE_KILL = {1969, 3024}, 1094
TIMED = {"B13", "B14", "D39", "D46", "D53"}  # which a short run does not judge
RECONNECTING = 0.1  # seconds that our own clients may add to a gap
CRASHES = ["panicked", "got signal", "Assertion", "PANIC", "terminated by signal 6", "terminated by signal 11"]
BUGS = ["panicked", "signal 11", "members differ"]  # which no failing disk explains
ALARMS = ["rows are damaged", "aside", "diverged", "members differ", "does not fit"]
VOID = "is void since its primary was lost"
AFTER_A_VOID = ", after a void change"  # keeps the findings of one known issue apart from all others
SPLIT = "in the middle of a schema change"
OTHER_KEYS = "its foreign keys are not as they were"  # only after a plain `ALTER TABLE`
AFTER_AN_ALTER = ", after a crash at the end of an ALTER TABLE"
SPLITTABLE = (  # A crash inside any other change must cost no rows.
    r"SET STATEMENT|GRANT|ANALYZE|DROP TABLE \S+,|ALTER TABLE m |.* PARTITION "
    r"|(CREATE|DROP)\b[^(]* (VIEW|TRIGGER|FUNCTION|PROCEDURE|EVENT|DATABASE|SEQUENCE) "
)
LAG = 2  # seconds by which a member of a well cluster may be behind


def epoch(txn):
    return int(txn.split("-")[0])


def highest_before(pairs):
    """From (time, value) pairs, a function that gives the highest value known before a time."""
    pairs = sorted(pairs)
    times, best = [t for t, _ in pairs], [0, *itertools.accumulate((v for _, v in pairs), max)]
    return lambda t: best[bisect.bisect_left(times, t)]


def is_lost(code):
    """Whether the error is the driver's, so that the request has no answer. Servers use the numbers on both sides."""
    return 2000 <= code < 3000


def kind_of_error(history, event):
    is_io = any(words in event.get("text", "") for words in ("Input/output error", "I/O error"))
    if is_io and any(
        event.get("at") in (None, 0, it["at"]) and it["t0"] < event["t1"] and event.get("t0", event["t1"]) < it["t1"]
        for it in history["failed disk"]
    ):
        return "a server passes on the I/O error of a failing disk"
    return f"error {event['code']}"


def is_documented(event):
    """Some errors are right only for a request that has asked for them."""
    shape = event.get("shape", "")
    has_deadline = shape == "retry" or event.get("mode") == "hasty" or "max_statement_time" in str(event.get("sql"))
    return (
        event["code"] in DOCUMENTED
        or (event["code"] in DEADLINES and has_deadline)
        or (event["code"] == LATE_KILL and shape.startswith("kill"))
        or (event["code"] == 1644 and shape.startswith("call"))
    )


def calm(history):
    """A function that says whether a request lay between two faults, with the cluster well and under one primary."""
    spans = [
        (well["t1"], min((it["t0"] for it in history["fault"] if it["t0"] > well["t0"]), default=float("inf")))
        for well in history["well"]
    ]
    acked = [w for w in history["write"] if w["result"] == "ok" and w["txn"]]
    before = highest_before((w["t1"], epoch(w["txn"])) for w in acked)
    begun = sorted((w["t0"], epoch(w["txn"])) for w in acked)

    def is_calm(request):
        t0, t1 = request.get("t0", request["t1"]), request["t1"]
        following = bisect.bisect(begun, (t1,))
        is_kept = following == len(begun) or begun[following][1] == before(t0)
        return is_kept and any(start < t0 and t1 < end for start, end in spans)

    return is_calm


class ServiceCheck:
    """`tried` counts the cases in which each promise could have been broken, and `broken` has those in which it was."""

    def __init__(self, history):
        self.h, self.meta, self.gaps = history, history["meta"][0], []
        self.tried, self.broken = collections.Counter(), collections.defaultdict(lambda: collections.defaultdict(list))
        self.mariadb, self.writes = self.meta["engine"] == "mariadb", {w["op"]: w for w in history["write"]}
        self.engine = self.meta["engine"]
        self.acked = [w for w in history["write"] if w["result"] == "ok"]
        self.faults = collections.Counter(fault["name"] for fault in history["fault"])
        self.is_calm = calm(history)
        self.availability(), self.answers(), self.log(), self.looks()

    def hold(self, promises, holds, otherwise, *evidence):
        for promise in promises.split():
            if promise in TIMED and self.meta.get("short"):
                continue
            self.tried[promise] += 1
            if not holds:
                self.broken[promise][otherwise].append(evidence)
        return holds

    def after(self, *words):
        """Whether a fault of such a kind was played."""
        return any(word in name for name in self.faults for word in words)

    def is_beside(self, event, cause):
        """Whether it came between the cause and the next time that the cluster was well."""
        end = min((well["t1"] for well in self.h["well"] if well["t0"] > cause["t1"]), default=float("inf"))
        return cause["t0"] <= event["t1"] and event.get("t0", event["t1"]) <= end

    def is_for_a_plant(self, event, at=None):
        return any(self.is_beside(event, it) and at in [None, *it["suspects"]] for it in self.h["planted"])

    def looks(self):
        """What the members showed after a hostile request."""
        for look in self.h["look"]:
            if seen := [it for it in look["seen"].values() if it is not None]:
                holds = all(it == seen[0] for it in seen) and (look["allowed"] is None or seen[0] in look["allowed"])
                self.hold(look["promises"], holds, look["name"], look["what"], look["seen"], "allowed", look["allowed"])

    def availability(self):
        h = self.h
        for well in h["well"]:
            self.hold("B16 D35" + " D43" * (well["after"] == "full-disks"), True, "")
        for event in h["unwell"]:
            self.hold("B16 D35" + " D43" * ("full-disks" in event["text"]), False, "the cluster did not recover", event)
        acks = sorted((w["t1"], epoch(w["txn"]), w["at"]) for w in self.acked if w["txn"])
        times = [t for t, _, _ in acks]
        for hurt in h["hurt"]:
            self.hold("D47" if hurt["what"] == "vouch" else "B17", hurt["wrote"], "no write for 30 s", hurt)
            if hurt["primary"]:
                self.failover(hurt, acks[: bisect.bisect(times, hurt["t0"])], acks[bisect.bisect(times, hurt["t0"]) :])
        for wait in h["no majority"]:
            within = lambda events, wait=wait: [it for it in events if wait["t0"] < it["t0"] and it["t1"] < wait["t1"]]
            self.hold("B2 D29", not within(self.acked), "a commit without a majority", within(self.acked)[:1])
            strong = within(r for r in h["read"] if r["strong"])
            self.hold("D29", not strong, "a strong read without a majority", strong[:1])
        commits = sorted(times + [t["acked"] for t in h["txn"] if t["result"] == "ok"])
        for status in h["status"]:
            before = commits[: bisect.bisect(commits, status["t1"] + 0.5)]
            if before and before[-1] < status["t0"] - 3 and status["t0"] < commits[-1]:
                self.hold(
                    "D53",
                    status["health"] != "healthy",
                    "healthy through an outage",
                    status,
                    "no commit since",
                    before[-1],
                )
            is_void = not status["differences"] and all(VOID in str(it) for it in status["disputes"] or ())
            self.hold(
                "B3 D37",
                not (status["differences"] or status["disputes"]) or self.is_for_a_plant(status),
                "status names a difference or a dispute" + AFTER_A_VOID * is_void,
                status,
            )
        for event in h["exit"]:
            self.hold("D36", event["harmed"], "a process ended unasked", event)
        for sync in h["failed sync"]:
            self.hold("D38", not sync["lives"], "a process outlives a failed sync", sync)
        for said in h["said"]:
            self.alarm(said)
        for kept in h["kept"]:
            is_due = self.is_for_a_plant(kept, kept["at"])
            own = [it for it in h["said"] if it.get("by") == f"store{kept['at']}.out"]
            is_void = any(VOID in it["text"] and it["t0"] < kept["t1"] < it["t1"] for it in own)
            self.hold("D37", is_due, "a member kept rows that differed" + AFTER_A_VOID * is_void, kept)
        self.hold("D36 D37", True, "")
        for order in h["order"]:
            promises = {
                "switchover": "D45",
                "member": "D47" if "vouch" in order["words"] else "D45",
                "verify": "B3 D55",
            }
            self.hold(promises.get(order["words"][0], "D60 D64"), order["status"] == 0, "a command failed", order)
        for run in h["load"]:
            if self.hold("B1", run["check"], "synod load gave no report", run):
                self.hold("B1", run["check"]["ok"], "the books of synod load are wrong", run)
                self.hold("B1", run.get("status") == 0, "synod load did not exit with 0", run)

    def alarm(self, said):
        says = lambda *words: any(word in said["text"] for word in words)
        if said["during"] == "failed disk" and not says(*BUGS):
            return  # its disk had gone
        if says(*CRASHES):
            self.hold("D36", False, "a process crashed", said)
        else:
            is_rebuilt = said["during"].startswith("lost disk") and not says("members differ", "does not fit")
            is_due = is_rebuilt or said["during"] == "no member" or self.is_for_a_plant(said) or self.is_split(said)
            cause = AFTER_A_VOID * says(VOID) + AFTER_AN_ALTER * says(OTHER_KEYS)
            self.hold("D37", is_due, "rows were set aside, or said to differ" + cause, said)

    def is_split(self, said):
        """Whether it blames a crash in a schema change, and one that D37 does not cover was under way at that crash."""
        if SPLIT not in said["text"] or OTHER_KEYS in said["text"]:
            return False
        sent = self.h["schema"] + self.h["upkeep"] + self.h["request"]
        since = max((well["t1"] for well in self.h["well"] if well["t1"] <= said["t0"]), default=0)
        ends = [(it["t1"], f"{it['part']}{it['at']}.out") for it in self.h["stop"] + self.h["exit"]]
        ends += [(it["t0"], f"store{it['at']}.out") for it in self.h["failed disk"]]
        crashes = [t for t, by in ends if by == said["by"] and since < t < said["t1"]]
        near = [it["sql"] for it in sent if any(it["t0"] < t < it["t1"] + LAG for t in crashes)]
        return any(re.match(SPLITTABLE, sql) for sql in near)

    def failover(self, hurt, before, after):
        """The gap ends with the first commit of a later epoch, and begins with the last before that."""
        old = max((e for _, e, _ in before[-50:]), default=0)
        new = [(t, at) for t, e, at in after if e > old and t < hurt["t1"] + 1]
        if not new and hurt["wrote"]:
            # It was no longer the primary, or stayed it.
            times = [hurt["t0"], *(t for t, _, _ in after if t < hurt["t1"]), hurt["t1"]]
            longest = max(b - a for a, b in itertools.pairwise(times))
            self.hold("B13", longest <= 10, "a long gap under one primary", longest, hurt)
            return
        end = new[0][0] if new else hurt["t1"]
        start = max([hurt["t0"]] + [t for t, _, _ in after if t < end and new])
        routed = next((t for t, at in new if at == 0), None)
        felt = [it for it in self.h["machine"] if it["t1"] > start - 0.3 and it["t0"] < end + 0.3] or self.h["machine"]
        idle = (felt[-1]["idle"] - felt[0]["idle"]) / max(1, felt[-1]["all"] - felt[0]["all"])
        gap = dict(
            fault=hurt["what"],
            seconds=round(end - start, 2),
            router=routed and round(routed - start, 2),
            idle=round(idle, 2),
            sync=round(max(it["t1"] - it["t0"] for it in felt), 3),
            load=round(felt[0]["load"]),
            t0=hurt["t0"],
        )
        gap["busy"] = gap["idle"] < 0.25 or gap["sync"] > self.meta["lease"] / 10
        self.gaps.append(gap)
        self.hold(
            "B13"
            + " D39" * ("100,000" in hurt["what"] or "pause of" in hurt["what"])
            + " D46" * (hurt["what"] == "SIGTERM"),
            gap["seconds"] <= 10,
            "a long failover",
            gap,
        )
        gap["in time"] = gap["seconds"] <= self.meta["lease"] + RECONNECTING
        if gap["in time"] or not gap["busy"]:
            self.hold("B14", gap["in time"], "longer than the lease: " + hurt["what"], gap)

    def answers(self):
        h = self.h
        for event in h["error"] + h["write"] + h["schema"] + h["upkeep"]:
            if "code" in event:
                self.hold("D28", is_documented(event), kind_of_error(h, event), event)
        for event in h["later error"]:
            self.hold("D28", event["code"] in DOCUMENTED | DEADLINES, kind_of_error(h, event), event)
        for event in h["write"] + h["txn"]:
            if event.get("code") == 1290 and self.is_calm(event):
                self.hold("D28", event.get("role") != "primary", "1290 from the primary of a well cluster", event)
                if event.get("role") == "replica":
                    is_named = re.search(r"member \d (is, )?at ", event["text"])
                    self.hold("D32" * (self.engine != "postgres"), is_named, "1290 does not name the primary", event)
            if event.get("code") == 1041:
                is_full = any(it["name"] == "full-disks" and self.is_beside(event, it) for it in h["fault"])
                self.hold("D28", is_full, "1041 for a transaction within the limits", event)
        first = {}
        for it in h["lookup"] + h["outcome"]:
            if it["status"] != "pending":
                other = first.setdefault(it["txn"], it)
                self.hold("D22", other["status"] == it["status"], "an ID has two outcomes", other, it)
        for event in h["binary"]:
            self.hold("D28", False, "a function of Synod's gave bytes, not text", event)
        for session in h["session"]:
            self.hold("D6" + " D31" * (session["at"] == 0), True, "")
        for event in h["new role"]:
            self.hold(
                "D6" + " D31" * (event["at"] == 0),
                False,
                f"a session lasted from {event['was']} to {event['role']}",
                event,
            )
        for w in self.acked:
            self.hold("B4 D6", w["role"] == "primary", "a replica's session committed", w)
            if "code" in w:
                self.hold(
                    "D21", w["code"] == 1180 or is_lost(w["code"]), "an error that denies the request's commit", w
                )
            if w["shape"] == "ignores errors":
                self.hold("D2", "ignored" not in w, "COMMIT said OK after a rollback", w)
        for w in h["write"]:
            if w["shape"] == "call retries":
                self.hold("D15", w.get("code") != 1235, "a procedure that tries again is refused", w)
            names_id = self.engine != "postgres" and w["shape"] != "sequence" and not w["shape"].startswith("call")
            if w.get("code") == 1180 and w["txn"] and names_id:
                self.hold("D21", w["txn"] in w["text"], "1180 lacks the ID", w)
        values = collections.Counter(
            w["answers"][2][0][0] for w in h["write"] if w["shape"] == "sequence" and len(w["answers"]) > 2
        )
        for value, times in values.items():
            self.hold("D14", times == 1, "a value was given twice", value)

    def log(self):
        """Every member's log, and the binlog."""
        sums = {}
        for tail in self.h["tail"]:
            positions = [pos for pos, _ in tail["sums"]]
            jumps = [
                (a, b)
                for a, b in itertools.pairwise(positions)
                if b != a + 1 + (a + 1 in self.h["skipped"]) and b != a + 1
            ]
            self.hold("B7", not jumps, "a gap in a member's log", tail["at"], jumps[:3])
            for pos, crc in tail["sums"]:
                self.hold("B7", sums.setdefault(pos, crc) == crc, "the members' logs differ", tail["at"], pos)
        self.entries, ids = {entry["pos"]: entry for entry in self.h["log"]}, {}
        entries = [self.entries[pos] for pos in sorted(self.entries)]
        for a, b in itertools.pairwise(entries):
            self.hold(
                "B8" + " B5" * self.after("pause", "cut", "mute", "unplug"),
                epoch(a["txn"]) <= epoch(b["txn"]),
                "an old epoch after a new one",
                a,
                b,
            )
            self.hold("D33", a["time"] <= b["time"], "a commit time fell", a, b)
        for entry in entries:
            self.hold("B8", ids.setdefault(entry["txn"], entry) is entry, "an ID is in the log twice", entry)
        for end in self.h["streamed"]:
            self.hold("D66", end["pos"] >= end["due"], "the stream stopped before the last commit", end)
        for a, b in itertools.pairwise(self.h["gtid"]):
            self.hold(
                "D66",
                b["pos"] == a["pos"] + 1
                and epoch(self.entries.get(b["pos"], {}).get("txn", str(b["epoch"]))) == b["epoch"],
                "the stream is not the log",
                a,
                b,
            )
