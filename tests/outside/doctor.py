#!/usr/bin/python3
"""Shows that every check can fail: spoils a record in one way at a time, and expects that promise to break anew.

usage: doctor.py OUT...    README.md has four runs that suffice.
Exits with 1 if a spoiled record passes, or if some promise was never seen to break.
"""

import collections
import multiprocessing
import os
import sys

sys.dont_write_bytecode = True
from check import CHECKED, Check, load
from service import OTHER_KEYS, SPLIT, calm, epoch


def middle(events, wanted=bool):
    events = sorted(filter(wanted, events), key=lambda event: event["t1"])
    return events[len(events) // 2]


def commit(h, *shapes):
    return middle(h["write"], lambda w: w["pos"] and (not shapes or w["shape"] in shapes))


def read(h, wanted=bool):
    return middle(h["read"], lambda r: wanted(r) and all(n for _, n, _ in r["lists"]))


def edit(h, change, keys=2, members=None, w=None):
    w = w or commit(h)
    for final in h["final"][:members]:
        for key in map(str, w["keys"][:keys]):
            final["lists"][key] = "".join(
                change(op + ",") if op == str(w["op"]) else op + "," for op in final["lists"][key].split(",")[:-1]
            )


def lose(h, *shapes):
    edit(h, lambda op: "", w=commit(h, *shapes))


def reverse(h):
    key = str(commit(h)["keys"][0])
    for final in h["final"]:
        final["lists"][key] = ",".join(final["lists"][key].split(",")[-2::-1]) + ","


def again(h, wanted):
    """A true answer, given again a minute later."""
    r = read(h, wanted)
    h["read"].append({**r, "t0": r["t0"] + 60, "t1": r["t1"] + 60})


def rows_back(h, strong):
    r = read(h, lambda r: r["strong"] == strong)
    h["read"].append({**r, "t0": r["t1"] + 1e-6, "t1": r["t1"] + 2e-6, "lists": [[k, 0, 0] for k, _, _ in r["lists"]]})


def probe(h, table):
    r = middle(h["read"], lambda r: any(table in sql for sql in r["probes"]))
    r["probes"][next(sql for sql in r["probes"] if table in sql)][0][0] = -1


def lookup(h, w, status, **more):
    h["lookup"].append(dict(txn=w["txn"], status=status, t0=w["t1"], t1=w["t1"], **more))


def hide_the_failed_try(h):
    w = commit(h, "call retries")
    w["sql"] = [sql.replace("call retries", "call pays") for sql in w["sql"]]
    lookup(h, w, "unclear")


def unclear_for_nothing(h):
    w = commit(h, "call retries")
    sql = [it.replace(f"({w['op']},", "(-1,") for it in w["sql"]]
    h["write"].append({**w, "op": -1, "txn": w["txn"] + "0000", "sql": sql, "result": "no answer", "pos": None})
    lookup(h, h["write"][-1], "unclear")


def noted(h):
    return middle(h["write"], lambda w: w["txn"] and w["op"] in h["final"][0]["failures"])


def deny_a_note(code):
    """A call whose note stands gets that error."""
    return lambda h: noted(h).update(result="error", code=code)


def pay_beside_a_note(h):
    deny_a_note(1317)(h)
    edit(h, lambda op: f"{op}{noted(h)['op']},")


def log_under(h, shape, change):
    ops = {w["op"] for w in h["write"] if w["shape"] == shape and w["txn"]}
    entry = next(it for it in h["log"] if ops & set(it["ops"]))
    first, number = entry["txn"].split("-")
    entry["txn"] = f"{first}-{change(int(number))}"


def stall(h, what, seconds):
    """Moves the first commits after a failover to later, on an idle machine."""
    hurt = [it for it in h["hurt"] if it["primary"] and what in it["what"]][-1]
    old = max(epoch(w["txn"]) for w in h["write"] if w["pos"] and w["t1"] < hurt["t0"])
    for w in h["write"]:
        w["t1"] += seconds * bool(w["txn"] and epoch(w["txn"]) > old)
    hurt["t1"] += seconds
    for felt in h["machine"]:
        felt.update(t0=felt["t1"], idle=felt["all"])


def outage(h):
    t = commit(h)["t1"]
    for w in h["write"]:
        w["t1"] += 9 * (w["t1"] > t)
    for it in h["txn"]:
        if it.get("acked", 0) > t:
            it["acked"] += 9
    h["status"].append(dict(t0=t + 5, t1=t + 5, health="healthy", differences=[], disputes=[]))


def add(kind, **event):
    return lambda h: h[kind].append(event)


def around(h, event):
    h["no majority"].append(dict(t0=event["t0"] - 1, t1=event["t1"] + 1))


def repeat_a_value(h):
    h["write"].append({**commit(h, "sequence"), "op": -1, "txn": None, "result": "not sent"})


def beside(cause, about, kind, **event):
    """An event that a cause just before the first fault must not excuse."""

    def spoil(h):
        t = h["well"][0]["t0"] - 0.01
        h[cause].append(dict(t0=t, t1=t, **about))
        h[kind].append({"t0": event.get("t1", t), "t1": t, **event})

    return spoil


def cut(kind, wanted, member=0, later=0, text="Input/output error"):
    """A request gets an error beside a power cut."""

    def spoil(h):
        request = middle(h[kind], lambda it: it["txn"] and it["at"] and wanted(it))
        request.update(result="error", code=1030, text=text)
        t = request["t1"] + later
        h["failed disk"] = [dict(at=request["at"] + member, t0=t - 0.1, t1=t + 0.1)]

    return spoil


def spoil_a_look(promise):
    def spoil(h):
        look = middle(h["look"], lambda it: promise in it["promises"])
        h["look"].append({**look, "seen": {"1": (look["allowed"] or ["something"])[0], "2": "something else"}})

    return spoil


def paid(h, wanted=bool):
    """A contender's acknowledged payment."""
    return middle(h["txn"], lambda t: t.get("pos") and t.get("txn") and t["keys"][0] >= 100 and wanted(t))


def declined(h):
    return middle(h["txn"], lambda t: t["shape"] == t["result"] == "declined" and t.get("txn"))


def misread(wanted, wrong):
    """Changes a sum that a contender has read, well after the first payments to its key."""

    def spoil(h):
        t = middle(h["txn"], lambda t: t["obs"] and t["obs"][0]["k"] < 100 and t["obs"][0].get("s") and wanted(t))
        t["obs"][0]["s"] = wrong(t["obs"][0]["s"])

    return spoil


def unpay(h):
    t = paid(h, lambda t: len(t["keys"]) == 1)
    for final in h["contended rows"]:
        final["rows"]["e"].remove([t["keys"][0], t["op"]])


def void_change(h):
    return middle(h["schema"], lambda it: it["status"] == "void")


def doubt_for_nothing(h):
    if h["meta"][0]["engine"] != "postgres":
        raise IndexError
    middle(h["write"], lambda w: w["shape"] == "rolled back").update(result="error", code=1180)


def well_commit(h):
    is_calm = calm(h)
    return middle(h["write"], lambda w: w["pos"] and w["shape"] == "one request" and is_calm(w))


def doubt_beside_a_kill(h):
    w = well_commit(h)
    w.update(result="error", code=1180, text=w["txn"])
    h["kill"] = [dict(victim=w["session"] + 1, t0=w["t0"], t1=w["t1"])]


def hide_the_primary(h):
    is_calm = calm(h)
    middle(h["write"], lambda w: w["role"] == "replica" and w.get("code") == 1290 and is_calm(w)).update(text="")


def change_an_outcome(h):
    """The second one is that of a known issue."""
    it = middle(h["outcome"], lambda it: it["status"] == "unclear")
    h["outcome"].append({**it, "status": "aborted"})


def half_a_drop(h):
    change = middle(h["schema"], lambda it: it["status"] == "unclear")
    h["schema"].insert(0, {**change, "took": False, "spoiled": True, "result": "no answer", "status": "aborted"})


def split(text, later):
    """A store is rebuilt after a crash, and a `GRANT` is sent then, or so much later."""

    def spoil(h):
        t = h["well"][-1]["t1"] + 1000
        h["stop"].append(dict(at=1, part="store", t1=t))
        h["upkeep"].append(dict(sql="GRANT", t0=t + later - 1, t1=t + later + 1))
        h["said"].append(dict(by="store1.out", during="well", text=text, t0=t - 5, t1=t + 5))

    return spoil


def pass_alone(h):
    it = middle(h["healthy primary"])
    h["no majority"].append(dict(t0=it["t0"] - h["meta"][0]["lease"] - 0.1, t1=it["t1"] + 0.1))


def pass_early(h):
    """The last primary passes a second before its epoch's first entry, while its predecessor still commits."""
    last = max(t["epoch"] for t in h["txn"] if t["result"] == "ok")
    before = max((t for t in h["txn"] if t["result"] == "ok" and t["epoch"] % 10 != last % 10), key=lambda t: t["t1"])
    h["healthy primary"].append(dict(at=last % 10, t0=before["t0"] - 1, t1=before["t0"] - 1))


DIFFERS = dict(health="degraded", differences=[1], disputes=[])
DISPUTES = dict(health="degraded", differences=[], disputes=[1])
CASES = [
    ("B1 B2 D34 D38", "a commit lost everywhere", lose),
    ("D3", "a lost update", lambda h: lose(h, "read first")),
    ("B1", "wrong books", add("load", check=dict(ok=False))),
    ("B3", "a commit lost on one member", lambda h: edit(h, lambda op: "", members=1)),
    ("B3", "a table that differs", lambda h: h["final"][-1]["tables"]["test.big"].__setitem__(2, "0")),
    ("B3", "a table that one member lacks", lambda h: h["final"][-1]["tables"].popitem()),
    ("B3 D55", "verify fails", add("order", words=["verify"], status=1)),
    ("B3 D37", "status names a difference", lambda h: middle(h["status"]).update(differences=[1])),
    ("B4 B5 D20", "a refused write applied", lambda h: commit(h).update(result="error", code=1290)),
    ("D30", "a killed write applied", lambda h: commit(h).update(result="error", code=1317)),
    ("B4 D20 D30", "a note after a cancel", deny_a_note(1317)),
    ("B4 D20 D30", "a note after its session was ended", deny_a_note(1927)),
    ("B4 D20", "a note after a deadlock", deny_a_note(1213)),
    ("B4 D20 D30", "a payment beside a note, after a cancel", pay_beside_a_note),
    (
        "B4 D20 D30",
        "a second try after a cancel",
        lambda h: commit(h, "call retries").update(result="error", code=1317),
    ),
    ("B4", "a write from nowhere", lambda h: edit(h, lambda op: op + "999999999,")),
    ("B4 D6", "a replica commits", lambda h: commit(h).update(role="replica")),
    ("B5 B8", "an old epoch in the log", lambda h: middle(h["log"]).update(txn="1-1")),
    ("B8", "an ID twice", lambda h: h["log"][9].update(txn=h["log"][8]["txn"])),
    ("B6", "a read of what was never agreed", lambda h: read(h)["lists"][0].__setitem__(2, 1)),
    ("B7", "applied twice", lambda h: edit(h, lambda op: op * 2)),
    ("B7", "a list reordered", reverse),
    ("B7", "a gap in a log", lambda h: middle(h["tail"], lambda it: len(it["sums"]) > 9)["sums"].pop(5)),
    (
        "B7",
        "a log that differs",
        lambda h: middle(h["tail"], lambda it: len(it["sums"]) > 9)["sums"][5].__setitem__(1, 1),
    ),
    (
        "B7 D18",
        "a wrong balance on all members",
        lambda h: [next(iter(it["probes"].values()))[0].__setitem__(1, -1) for it in h["final"]],
    ),
    ("B9 D5", "a stale read on the primary", lambda h: again(h, lambda r: r["strong"] and r["role"] == "primary")),
    ("D95", "a stale read at the reader port", lambda h: again(h, lambda r: r["mode"] == "reader port")),
    (
        "D117",
        "a stale strong read on a replica",
        lambda h: again(h, lambda r: (r["mode"], r["role"]) == ("strong", "replica")),
    ),
    ("D5", "stale rows under a fresh position", lambda h: rows_back(h, True)),
    ("B10", "a position that is too high", lambda h: [r.update(pos=r["pos"] + 500) for r in h["read"]]),
    ("B10 D7", "an exact position that is too low", lambda h: read(h, lambda r: r["exact"]).update(pos=1)),
    ("B11", "a replica goes back", lambda h: again(h, lambda r: not r["strong"])),
    ("D8", "rows go back", lambda h: rows_back(h, False)),
    ("B12", "below the minimum", lambda h: read(h, lambda r: r["min"]).update(min=10**12)),
    ("B13", "a failover of 11 s", lambda h: stall(h, "", 11)),
    ("B14", "a failover of two leases", lambda h: stall(h, "", 2 * h["meta"][0]["lease"])),
    ("D39", "the same after a large transaction", lambda h: stall(h, "100,000", 11)),
    ("D46", "the same after SIGTERM", lambda h: stall(h, "SIGTERM", 11)),
    ("B15 D22 D24", "a commit called aborted", lambda h: lookup(h, commit(h), "aborted", races=True)),
    (
        "B15 D22",
        "a rollback called committed",
        lambda h: lookup(h, middle(h["write"], lambda w: w["shape"] == "rolled back"), "committed"),
    ),
    ("D22", "pending for ever", lambda h: lookup(h, commit(h), "pending", final=True)),
    (
        "D22",
        "a schema change called aborted",
        lambda h: middle(h["schema"], lambda it: it["took"]).update(status="aborted"),
    ),
    ("D25", "a call called aborted", lambda h: lookup(h, commit(h, "call pays"), "aborted")),
    ("B16 D35 D43", "no recovery", add("unwell", text="after full-disks")),
    ("B17", "no write beside a fault", add("hurt", what="kill", wrote=False, primary=False)),
    ("D47", "no write after vouching", add("hurt", what="vouch", wrote=False, primary=False)),
    ("D1", "half a transaction", lambda h: edit(h, lambda op: "", keys=1)),
    ("D2", "a commit after an ignored error", lambda h: commit(h, "ignores errors").update(ignored=1213)),
    ("D6 D31", "a session that outlives its role", add("new role", at=0, was="primary", role="replica")),
    ("D10", "a wrong commit position", lambda h: commit(h).update(pos=commit(h)["pos"] + 1)),
    ("D7 D11", "half a large transaction", lambda h: probe(h, "big")),
    ("D15", "a cascade that went wrong", lambda h: probe(h, "note")),
    ("D12", "a lost table", lambda h: [it["objects"].pop() for it in h["final"]]),
    (
        "D12 D20",
        "a refused schema change applied",
        lambda h: middle(h["schema"], lambda it: it["took"]).update(result="error", code=1290),
    ),
    ("D13", "a new table is missed", add("witness", error="1146")),
    ("D14", "a value twice", repeat_a_value),
    (
        "D16",
        "a wrong count",
        lambda h: middle(
            h["write"],
            lambda w: (
                w["pos"] and w["shape"] == "one request" and len(w["sql"]) > 4 and isinstance(w["answers"][2], int)
            ),
        )["answers"].__setitem__(2, 99),
    ),
    ("D21", "a denial after a commit", lambda h: commit(h, "then a read").update(code=1290)),
    ("D21", "1180 without the ID", lambda h: commit(h, "one request").update(code=1180, text="")),
    ("D23", "a commit under another ID", lambda h: commit(h).update(txn="1-1")),
    ("D26", "a commit without an answer", lambda h: (h["kill"].clear(), well_commit(h).update(result="no answer"))),
    ("D26", "the same beside another session's KILL", doubt_beside_a_kill),
    ("D28", "an undocumented error", add("error", code=1105)),
    ("D28", "an I/O error at another member's power cut", cut("write", bool, member=1)),
    ("D28", "an I/O error before a power cut", cut("write", bool, later=1)),
    ("D28", "another error at a power cut", cut("write", bool, text="Out of memory")),
    ("B4 D20", "a write applied after an I/O error", cut("write", lambda w: w["pos"])),
    ("D12 D20", "a schema change applied after an I/O error", cut("schema", lambda it: it["took"])),
    ("D15", "a second try is refused", lambda h: commit(h, "one by one").update(shape="call retries", code=1235)),
    ("B2 D29", "a commit without a majority", lambda h: around(h, commit(h))),
    ("D33", "a commit time falls", lambda h: middle(h["log"]).update(time="1999")),
    ("D36", "an exit", add("exit", harmed=False)),
    ("D36", "a panic", add("said", during="well", text="panicked")),
    ("D37", "a needless rebuild", add("said", t1=0, during="booted", text="the rows are damaged")),
    ("D37", "a void change excuses its primary", beside("lost change", dict(at=1), "kept", at=1)),
    ("B3 D37", "a void change excuses a dispute", beside("lost change", dict(at=1), "status", **DISPUTES)),
    ("D37", "a void change excuses another member", beside("lost change", dict(at=1), "kept", at=2)),
    ("D37", "a void change excuses for ever", beside("lost change", dict(at=1), "kept", at=1, t1=10**9)),
    ("B3 D37", "a void change excuses a difference", beside("lost change", dict(at=1), "status", **DIFFERS)),
    ("D37", "a planted row excuses the right member", beside("planted", dict(suspects=[2, 3]), "kept", at=1)),
    (
        "D22",
        "an acknowledged change called void",
        lambda h: middle(h["schema"], lambda it: it["took"]).update(status="void"),
    ),
    ("B15 D22 D25", "unclear, though the first try paid", lambda h: lookup(h, commit(h, "call pays"), "unclear")),
    ("B15 D22 D25", "unclear, though nothing shows a failed try", hide_the_failed_try),
    ("B15 D22 D25", "unclear, though the call committed nothing", unclear_for_nothing),
    ("B15 D22 D25", "committed, for a second try", lambda h: lookup(h, commit(h, "call retries"), "committed")),
    ("B15 D22 D25", "aborted, for a second try", lambda h: lookup(h, commit(h, "call retries"), "aborted")),
    ("D22", "unclear, for an ID of no write", lambda h: lookup(h, dict(commit(h), txn="1-1"), "unclear")),
    ("D25", "forgotten, for a note", lambda h: lookup(h, noted(h), "forgotten")),
    ("D23", "a second try under the first one's ID", lambda h: log_under(h, "call retries", lambda n: n & ~(1 << 62))),
    ("D23", "a first try under a sequel", lambda h: log_under(h, "call pays", lambda n: n | 1 << 62)),
    ("D22", "a plain payment's ID that cannot speak", lambda h: lookup(h, commit(h, "one request"), "unclear")),
    ("B4 D20", "a write applied after 1969", lambda h: commit(h).update(shape="retry", result="error", code=1969)),
    ("D28", "1235 for a call", lambda h: commit(h).update(shape="call retries", result="error", code=1235)),
    ("D28", "1235 for COMMIT RELEASE", lambda h: commit(h).update(shape="release", code=1235)),
    (
        "D28",
        "1235 for a plain payment",
        lambda h: middle(h["write"], lambda w: w["shape"] == "one by one").update(code=1235),
    ),
    *[
        (it, f"members that show different things ({it})", spoil_a_look(it))
        for it in ("D17", "D19", "D50", "D70", "D72", "D94", "D102", "D113", "D114")
    ],
    ("D45", "a failed switchover", add("order", words=["switchover"], status=1)),
    ("D53", "healthy through an outage", outage),
    ("D60 D64", "a restore that lacks a commit", lambda h: h["restored"][0]["lists"].popitem()),
    ("D25", "aborted, for a note", lambda h: lookup(h, noted(h), "aborted")),
    ("D21 D28", "08007 for a request that committed nothing", doubt_for_nothing),
    ("B15 D22", "a void change called aborted", lambda h: void_change(h).update(status="aborted")),
    ("B15 D22", "a void change called committed", lambda h: void_change(h).update(status="committed")),
    ("D28", "an I/O error at a power cut", cut("write", bool)),
    ("B1 D23 D162", "a contender's payment is lost", unpay),
    ("B18", "a second primary in an epoch", lambda h: paid(h, lambda t: t["at"]).update(at=10)),
    ("B4 D20", "a contender's payment is denied", lambda h: paid(h).update(result="error", code=1213)),
    (
        "B15 D22",
        "a declined payment called committed",
        lambda h: h["outcome"].append(dict(txn=declined(h)["txn"], status="committed")),
    ),
    ("D3 D137", "a payment builds on an old sum", lambda h: paid(h, lambda t: "builds_on" in t).update(builds_on=-1)),
    ("D16 D115", "a contender's count is wrong", lambda h: paid(h).update(miscount=[0])),
    ("D144", "a cascade misses a child", lambda h: h["contended rows"][0]["rows"]["c"][0].__setitem__(1, -1)),
    ("B6 D96 D125 D136", "a sum that was never agreed", misread(lambda t: t["role"] == "primary", lambda s: s + 1)),
    ("D5 D95", "an old sum at the reader port", misread(lambda t: t["offset"], lambda s: 0)),
    ("B12 D103 D141", "a sum from below the minimum", misread(lambda t: t.get("min"), lambda s: 0)),
    ("D3 D138", "a locked row changes", misread(lambda t: t["shape"] == "lock_other" and t.get("pos"), lambda s: 0)),
    (
        "D7",
        "a long snapshot is of two times",
        misread(lambda t: t["shape"] == "snapshot" and "at_pos" in t, lambda s: 0),
    ),
    ("D54", "a replica passes as the primary", lambda h: middle(h["healthy primary"]).update(at=10)),
    ("D54", "a member passes before its epoch", pass_early),
    ("D66", "a gap in the binlog", lambda h: h["gtid"].pop(9)),
    ("D66", "a binlog that stops", lambda h: h["streamed"][0].update(pos=1)),
    ("B1", "no report from synod load", lambda h: h["load"][0].update(check=None)),
    ("B1", "synod load fails", lambda h: h["load"][0].update(status=1)),
    *[
        ("B4 D20", f"a write applied after {it}", lambda h, it=it: commit(h).update(result="error", code=it))
        for it in (1094, 1412, 1644, 3024)
    ],
    *[("D28", f"{it} for a plain read", add("error", code=it)) for it in (1095, 1644, 1969, 2014, 2027, 3024, 4025)],
    ("D28", "an undocumented error of upkeep", add("upkeep", code=1105, t0=0, t1=0, sql="")),
    ("D28", "an undocumented error late in a pipeline", add("later error", code=1105)),
    ("D28", "1290 from a sound primary", lambda h: well_commit(h).update(result="error", code=1290)),
    ("D22", "pending on a well cluster", lambda h: lookup(h, well_commit(h), "pending")),
    ("B15 D22", "a schema change with no outcome", lambda h: middle(h["schema"]).update(status=None)),
    ("D36", "a panic after a failed sync", add("said", during="sound disk", text="panicked")),
    ("D37", "a lost disk excuses a difference", add("said", t1=0, during="lost disk", text="members differ")),
    ("D37", "a lost disk excuses a misfit", add("said", t1=0, during="lost disk", text="does not fit")),
    ("D36", "a failing disk excuses a panic", add("said", during="failed disk", text="panicked")),
    ("D37", "a failing disk excuses a difference", add("said", t1=0, during="failed disk", text="members differ")),
    ("D37", "a GRANT excuses a crash in an ALTER TABLE", split(f"{SPLIT}, and {OTHER_KEYS}", later=0)),
    ("D37", "a GRANT excuses an earlier crash", split(SPLIT, later=2)),
    ("D28", "1095 for one's own session", add("error", code=1095, shape="kill")),
    ("D28", "1041 for a small payment", lambda h: (h["fault"].clear(), commit(h).update(code=1041))),
    ("D38", "a process outlives a failed sync", add("failed sync", lives=True)),
    ("D32", "1290 without the primary's name", hide_the_primary),
    ("D22", "an outcome changes", change_an_outcome),
    ("B15 D22", "half a DROP DATABASE called aborted", half_a_drop),
    ("D54", "a primary passes without a majority", pass_alone),
]


def cases(history):
    return collections.Counter(
        {promise: sum(map(len, kinds.values())) for promise, kinds in Check(history).broken.items()}
    )


def broken_by(number):
    """Runs in a process of its own, so it spoils its own copy. None if this record has nothing of the kind."""
    try:
        CASES[number][2](history)
    except (IndexError, StopIteration):
        return None
    return set(cases(history) - before)


caught, tried = collections.defaultdict(set), collections.defaultdict(set)
for folder in sys.argv[1:]:
    history = load(folder)
    before, applies = cases(history), Check(history).tried
    due = {
        n: it
        for n, (promises, _, _) in enumerate(CASES)
        if (it := {p for p in promises.split() if applies[p]} - caught[n])
    }
    with multiprocessing.Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        for n, broken in zip(due, pool.map(broken_by, due, chunksize=1)):
            if broken is not None:
                tried[n] |= due[n]
                caught[n] |= due[n] & broken
missed = [f"{CASES[n][1]} ({' '.join(tried[n] - caught[n])})" for n in tried if tried[n] - caught[n]]
unseen = [it for it in CHECKED if not any(it in promises for promises in caught.values())]
print(
    f"caught {len(tried) - len(missed)} of {len(CASES)} spoiled records; missed: {missed}; never seen to break: {unseen}"
)
sys.exit(bool(missed or unseen))
