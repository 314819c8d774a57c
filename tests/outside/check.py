#!/usr/bin/python3
"""Holds a run's record against PROMISES.md, and prints a verdict for each promise that it checks. usage: check.py OUT"""

import collections
import glob
import itertools
import json
import re
import sqlite3
import sys
import zlib
from datetime import datetime
from pathlib import Path

sys.dont_write_bytecode = True
import known
import workload
from contention import ContentionCheck
from service import ServiceCheck, highest_before

CHECKED = dict(
    B1="acknowledged commits last",
    B2="through power cuts and without a majority",
    B3="members are identical",
    B4="refused writes are applied nowhere",
    B5="a stale primary gets nothing in",
    B6="no read shows what was never agreed",
    B7="one order, no gaps, no duplicates",
    B8="the chain of IDs",
    B9="the primary's reads are fresh",
    B10="a read's position is true",
    B11="positions never go backward",
    B12="minimum positions",
    B13="failover within 10 s",
    B14="failover within a lease period",
    B15="lookups tell the truth",
    B16="members catch up under load",
    B17="a majority goes on",
    B18="one primary in an epoch",
    D1="transactions are whole",
    D2="an ignored rollback commits nothing",
    D3="no lost update",
    D5="strong reads are fresh",
    D6="a session keeps its role",
    D7="a snapshot is one position",
    D8="rows never go backward",
    D10="commit positions",
    D11="large transactions are whole",
    D12="schema changes last",
    D13="strong reads see schema changes",
    D14="sequences never repeat",
    D15="savepoints, cascades, triggers",
    D16="counts of changed rows",
    D17="the row store answers as MariaDB does",
    D18="guarded and hot rows",
    D19="a refusal changes nothing",
    D20="denials are true",
    D21="1180 after a commit, with the ID",
    D22="outcomes agree and are final",
    D23="a commit has its client's ID",
    D24="a lookup settles a commit in flight",
    D25="IDs before a CALL",
    D26="a commit says OK",
    D28="only documented errors",
    D29="nothing without a majority",
    D30="KILL gives no false answer",
    D31="the router leads to a primary",
    D32="a replica names the primary",
    D33="commit times never fall",
    D34="empty, old and damaged disks",
    D35="all well within 90 s",
    D36="no crash",
    D37="no needless rebuild or alarm",
    D38="a failed disk confirms nothing",
    D39="10 s after a large transaction or a pause",
    D43="full disks",
    D45="switchover and replace",
    D46="SIGTERM",
    D47="vouch",
    D50="a wrong row is found, and does not spread",
    D53="status tells of outages",
    D54="/health/primary passes only there",
    D55="verify passes",
    D60="a restore is exact",
    D64="the archive outlasts faults",
    D66="the binlog is the log",
    D70="a removed member is not believed",
    D72="users gain no rights",
    D94="an online build is whole or absent",
    D95="the reader port is fresh",
    D96="MariaDB shows nothing unchosen",
    D102="a rebuild by a stream",
    D103="reads after synod_wait on PostgreSQL",
    D113="tables without a primary key",
    D114="events run on the primary alone",
    D115="requests that may be reordered",
    D117="strong reads on PostgreSQL's replicas",
    D125="PostgreSQL shows nothing unchosen",
    D136="what was read is in the log",
    D137="the row store's snapshots",
    D138="the row store's locks",
    D141="a minimum position holds or fails",
    D144="cascades miss no child",
    D162="an ID is spent with its attempt",
)


def load(folder):
    history = collections.defaultdict(list)
    for path in Path(folder).glob("*.jsonl"):
        for line in path.read_text().splitlines():
            event = json.loads(line)
            history[event["e"]].append(event)
    entries = {}
    for path in glob.glob(f"{folder}/tail*.txt"):
        for run in Path(path).read_text().split("start\n")[1:]:
            lines = [line.split(" ") for line in run.split("\n")[:-1]]
            history["tail"].append(dict(at=path[-5], t1=0, sums=[[int(it[0]), it[1]] for it in lines]))
            entries.update({int(it[0]): it[2:] for it in lines})
    history["log"] = [
        dict(pos=pos, t1=pos, txn=txn, time=time, failed=failed == "1", ops=[int(op) for op in ops.split(",") if op])
        for pos, (txn, time, failed, ops) in sorted(entries.items())
    ]
    if (
        history["meta"][0]["engine"] == "postgres"
    ):  # Its log shows IDs, but no rows. A sequel marks no commit: see `sequels`.
        ops = {w["txn"]: [w["op"]] for w in history["write"]}
        for entry in history["log"]:
            entry["ops"] = ops.get(entry["txn"], [])
    history["skipped"] = [
        int(pos) for pos in re.findall(r"position (\d+) is partly trimmed", Path(folder, "tail.out").read_text())
    ]
    for path in [*Path(folder).glob("store?.out"), *Path(folder).glob("log?.out")]:
        marks = re.findall(r"^### (\S+) (.*)$", path.read_text(errors="replace"), flags=re.MULTILINE)
        for (t0, first), (t1, _) in itertools.pairwise([*marks, ("inf", "")]):
            if first == "failed disk":
                history["failed disk"].append(dict(at=int(path.stem[-1]), t0=float(t0), t1=float(t1)))
    for path in Path(folder).glob("log?.out"):  # An epoch without a write is known to no client, and is not in the log.
        output = path.read_text(errors="replace")
        for when, number in re.findall(r"(\d{4}-\S+) +INFO leading epoch (\d+),", output):
            if f"granted the lease of epoch {number} " in output:
                since = datetime.fromisoformat(when).timestamp() - history["meta"][0]["wall"]
                history["lease"].append(dict(at=int(path.stem[-1]), epoch=int(number), t1=since))
    return history


def uncopied(history):
    """How many entries every member trimmed before they were copied."""
    log = history["log"]
    return log[-1]["pos"] - log[0]["pos"] + 1 - len(log) if log else 0


def parse(lists):
    return {int(key): [int(op) for op in text.split(",")[:-1]] for key, text in lists.items()}


def failed_first(w):
    """Whether the record shows that a call's first transaction failed: `pay` always signals in it when it is called so."""
    return w["shape"] == "call retries" and w["sql"] == workload.transaction(
        w["shape"], w["op"], w["keys"], "mariadb", 0
    )


def logged_id(w):
    """The ID that its commit must have in the log. After a failed first transaction, that has bit 62 of its number set."""
    if not (w["txn"] and failed_first(w)):
        return w["txn"]
    epoch, number = w["txn"].split("-")
    return f"{epoch}-{int(number) | 1 << 62}"


class Check(ServiceCheck):
    """Adds the checks that need the members' final rows."""

    def __init__(self, history):
        super().__init__(history)
        if history["final"]:
            self.rows(), self.order(), self.sequels(), self.outcomes(), self.reads(), self.replay(), self.schema()
        ContentionCheck(history, self.hold, self.is_calm)

    def rows(self):
        """The final rows of every member. From here on, the first member's lists are the truth."""
        first, rewritten = self.h["final"][0], {w["keys"][0] for w in self.acked if w["shape"] == "read first"}
        lasting = (
            "B1"
            + " B2" * self.after("power")
            + " D38" * self.after("power", "failed")
            + " D34" * self.after("disk", "lone", "damaged")
            + " D47" * self.after("vouch")
        )
        for final in reversed(self.h["final"]):
            for part in ("lists", "probes", "objects", "failures"):
                self.hold("B3", final[part] == first[part], f"members differ in {part}", final["at"], first["at"])
            for table in final["tables"].keys() | first["tables"].keys():
                mine, theirs = final["tables"].get(table), first["tables"].get(table)
                self.hold(
                    "B3",
                    mine == theirs and not mine[0],
                    "members differ in a table",
                    table,
                    final["at"],
                    mine,
                    first["at"],
                    theirs,
                )
            self.hold("D37", not final["diverged"], "a member keeps rows that differed", final["at"], final["diverged"])
            self.lists, self.places = parse(final["lists"]), collections.defaultdict(list)
            for key, ops in self.lists.items():
                for op in ops:
                    self.places[op].append(key)
            for w in self.acked:
                self.hold(
                    lasting + " D3" * bool(rewritten & set(w["keys"])),
                    set(w["keys"]) <= set(self.places.get(w["op"], ())),
                    "an acknowledged commit is missing",
                    final["at"],
                    w,
                )
            for op, keys in self.places.items():
                self.hold(
                    "B4" + " D15" * (self.engine != "rowstore"),
                    op in self.writes,
                    "a write that was rolled back, or that nobody sent",
                    final["at"],
                    op,
                )
                self.hold("B7", len(keys) == len(set(keys)), "a write was applied twice", final["at"], op)
                self.hold(
                    "D1",
                    op not in self.writes or set(keys) == set(self.writes[op]["keys"]),
                    "half a transaction",
                    final["at"],
                    op,
                )
        self.noted = set(first["failures"])
        for w in self.h["write"]:
            # The procedure's own error comes after its note, and denies only the payment.
            committed = w["op"] in self.places or w["op"] in self.noted and w.get("code") != 1644
            if self.engine == "postgres" and w.get("code") == 1180:
                self.hold("D21 D28", committed, "08007, though nothing was committed", w)
            if w["result"] == "not sent" or w["result"] == "error" and w["code"] != 1180:
                self.hold(
                    "B4 D20"
                    + " D30" * (w.get("code") in (1317, 1927, 1969, 3024))
                    + " D2" * ("ignored" in w)
                    + " B5" * (w.get("code") == 1290 and bool(w["txn"])),
                    not committed,
                    "a refused write was committed",
                    w,
                )
            elif w["op"] in self.places and self.is_calm(w) and not self.was_killed(w):
                self.hold("D26", w["result"] == "ok", "a commit on a well cluster did not say OK", w)

    def was_killed(self, w):
        """PostgreSQL answers a request to kill before its victim has taken the signal."""
        kills = (it for it in self.h["kill"] if it["victim"] == w["session"])
        return any(it["t0"] < w["t1"] and w["t0"] - 1 < it["t1"] for it in kills)

    def order(self):
        """One order: the lists', the positions that clients were told, the log's, and real time."""
        self.by_txn, self.position = {}, {w["op"]: w["pos"] for w in self.acked if w["pos"]}
        for w in self.h["write"]:
            if w["txn"]:
                self.hold("D23", self.by_txn.setdefault(w["txn"], w) is w, "an ID was given twice", w)
        for entry in self.h["log"]:
            for op in entry["ops"]:
                self.hold("B4 B7", op in self.places, "in the log but not in the rows", entry)
                self.hold(
                    "D23",
                    (logged_id(self.writes[op]) if op in self.writes else entry["txn"]) == entry["txn"],
                    "committed under another ID",
                    entry,
                    self.writes.get(op),
                )
                self.hold(
                    "D10",
                    self.position.setdefault(op, entry["pos"]) == entry["pos"],
                    "the log has it elsewhere",
                    entry,
                    self.writes.get(op),
                )
        committed_before = highest_before((w["t1"], w["pos"]) for w in self.acked if w["pos"])
        for w in self.acked:
            if w["pos"]:
                self.hold("D10", w["pos"] > committed_before(w["sent"]), "placed before an earlier commit", w)
            if entry := self.entries.get(w["pos"]):
                is_unnamed = self.engine == "postgres" and failed_first(w)
                is_there = not entry["ops"] if is_unnamed else w["op"] in entry["ops"]
                self.hold("B1 D10", is_there, "the log has something else there", w)
        for key, ops in self.lists.items():
            known = [self.position[op] for op in ops if op in self.position]
            self.hold("B7", known == sorted(set(known)), "a list is not in the log's order", key)

    def sequels(self):
        """PostgreSQL logs an ID's sequel just before the commit of a second try, which has an entry of its own."""
        logged, self.earliest = {entry["txn"]: entry["pos"] for entry in self.h["log"]}, {}
        for w in self.h["write"] if self.engine == "postgres" else ():
            if w["op"] in self.places and failed_first(w):
                mark = logged.get(logged_id(w))
                if mark:
                    self.earliest[w["op"]] = mark + 1
                    self.hold("D10", mark < (w["pos"] or mark + 1), "a commit is placed before its sequel", mark, w)
                elif not uncopied(self.h):
                    self.hold("D23", False, "a second try's sequel is not in the log", w)

    def outcomes(self):
        self.known_at = {w["op"]: w["t1"] for w in self.acked}
        for lookup in self.h["lookup"]:
            w, status = self.by_txn.get(lookup["txn"]), lookup["status"]
            is_early = status == "pending" and not lookup.get("final") and not self.is_calm(lookup)
            if status == "unclear":
                is_shown = bool(w) and (failed_first(w) or w["op"] in self.noted)
                self.hold("D22", is_shown, "unclear, though nothing shows that a first transaction failed", lookup, w)
            if w and w["op"] in self.noted:
                is_true = status == "unclear" or is_early
                self.hold("D25", is_true, f"a call that committed a note reads {status}", lookup, w)
                self.hold(
                    "B15",
                    status != "committed",
                    "a payment that failed reads committed, for its handler's note",
                    lookup,
                    w,
                )
            elif w and not is_early:
                truth = "aborted" if w["op"] not in self.places else "unclear" if failed_first(w) else "committed"
                self.hold(
                    "B15 D22" + " D24" * ("races" in lookup) + " D25" * w["shape"].startswith("call"),
                    status == truth,
                    f"{truth}, but reads {status}",
                    lookup,
                    w,
                )
                if status == truth != "aborted":
                    self.known_at[w["op"]] = min(self.known_at.get(w["op"], lookup["t1"]), lookup["t1"])

    def reads(self):
        reads, position = self.h["read"], self.position
        sums = {
            k: list(itertools.accumulate(ops, lambda s, op: zlib.crc32(b"%d," % op, s), initial=0))
            for k, ops in self.lists.items()
        }
        floor = highest_before((t, position[op]) for op, t in self.known_at.items() if op in position)
        strongest = highest_before((r["t1"], r["pos"]) for r in reads if r["strong"])
        # A position that is only a lower bound is held only to earlier bounds. The rows are held to all.
        shown = {
            (at, exact): highest_before(
                (r["t1"], r["pos"]) for r in reads if r["at"] == at and (exact or not r["exact"])
            )
            for at in {r["at"] for r in reads}
            for exact in (False, True)
        }
        lengths = collections.defaultdict(list)
        for r in reads:
            for key, length, _ in r["lists"]:
                for place in [r["at"]] + ["strong"] * r["strong"]:
                    lengths[place, key].append((r["t1"], length))
        lengths = {place: highest_before(pairs) for place, pairs in lengths.items()}
        for r in reads:
            fresh, seen = (
                "D5" + " B9" * (r["role"] == "primary") + " D95" * (r.get("mode") == "reader port"),
                collections.Counter(),
            )
            fresh += " D117" * (self.engine == "postgres" and r["role"] == "replica")
            self.hold("D28", len(r["lists"]) == workload.KEYS, "rows are missing", r)
            for key, length, crc in r["lists"]:
                ops = self.lists.get(key, [])
                agreed = length <= len(ops) and sums.get(key, [0])[length] == crc
                self.hold("B6", agreed, "a read shows what was never agreed", r)
                if agreed:
                    seen.update(ops[:length])
                    self.hold("D8", length >= lengths[r["at"], key](r["t0"]), "rows went back", r)
                    self.hold(
                        "B10",
                        all(position.get(op, r["pos"] + 1) > r["pos"] for op in ops[length:]),
                        "rows older than the position",
                        r,
                    )
                    if r["min"]:
                        has_all = all(position.get(op, r["min"] + 1) > r["min"] for op in ops[length:])
                        self.hold("B12", has_all, "rows older than the minimum", r)
                    if r["exact"]:
                        self.hold(
                            "B10 D7",
                            all(position.get(op, 0) <= r["pos"] for op in ops[:length]),
                            "rows newer than the position",
                            r,
                        )
                    if r["strong"]:
                        self.hold(
                            fresh,
                            all(self.known_at.get(op, r["t0"]) >= r["t0"] for op in ops[length:]),
                            "misses an acknowledged commit",
                            r,
                        )
                        self.hold(
                            "D5",
                            length >= lengths["strong", key](r["t0"]),
                            "lacks rows that an earlier strong read showed",
                            r,
                        )
            self.hold("D1", 1 not in seen.values(), "a read shows half a transaction", r)
            self.hold(
                "B11",
                r["pos"] >= shown[r["at"], r["exact"]](r["t0"]),
                "a member's position fell",
                r,
                shown[r["at"], r["exact"]](r["t0"]),
            )
            if r["strong"]:
                self.hold(fresh, r["pos"] >= floor(r["t0"]), "an old position", r, floor(r["t0"]))
                self.hold(
                    "B11",
                    r["pos"] >= strongest(r["t0"]),
                    "a strong read is behind an earlier one on another member",
                    r,
                    strongest(r["t0"]),
                )
            if r["min"]:
                self.hold("B12", r["pos"] >= r["min"], "below the minimum", r)

    def replay(self):
        """Runs the committed transactions on SQLite, one after another, and holds counts, snapshots and final rows against that."""
        position = self.earliest | self.position
        if any(op not in position or op not in self.writes for op in self.places):
            self.h["cut short"].append(dict(name="the replay", text="a commit has no known position"))
            return
        model = sqlite3.connect(":memory:", isolation_level=None)
        for sql in [
            "PRAGMA foreign_keys = ON",
            *workload.tables("rowstore" if self.engine == "rowstore" else "mariadb"),
        ]:
            model.execute(sql)
        views = [(r, "D7") for r in self.h["read"]] + [(r, "D60 D64") for r in self.h["restored"]]
        views += [({**final, "pos": float("inf")}, "B7") for final in self.h["final"]]
        steps = [(position[op], 0, self.writes[op], None) for op in self.places] + [
            (r["pos"], 1, r, promises) for r, promises in views
        ]
        shown = {}  # for each query: the replay's latest answer, and the first member's since then
        for _, is_view, it, promises in sorted(steps, key=lambda step: step[:2]):
            for sql, rows in it["probes"].items() if is_view else ():
                expected = [list(row) for row in model.execute(sql)]
                if shown.get(sql, [None])[0] != expected:
                    shown[sql] = expected, it.get("at"), rows
                self.hold(
                    "B3",
                    (rows == expected) == (shown[sql][2] == expected),
                    "members show different rows",
                    it["pos"],
                    sql,
                    it.get("at"),
                    rows[:3],
                    shown[sql][1],
                    shown[sql][2][:3],
                )
                self.hold(
                    promises + (" D11" if "big" in sql else " D18" if "accounts" in sql else " D15"),
                    rows == expected,
                    "rows differ from the replay",
                    it.get("at"),
                    it["pos"],
                    sql,
                    [(a, b) for a, b in itertools.zip_longest(rows, expected) if a != b][:3],
                )
            if it["e"] == "restored":
                expected = {
                    k: kept
                    for k, ops in self.lists.items()
                    if (kept := [op for op in ops if position[op] <= it["pos"]])
                }
                self.hold(
                    promises,
                    parse(it["lists"]) == expected,
                    "the restored lists are not those of the position",
                    it["pos"],
                )
            for n, sql in enumerate(it["sql"] if not is_view else ()):
                if " lists " not in sql and not sql.startswith(("CALL", "SELECT")):
                    try:
                        count = model.execute(
                            re.sub(
                                " (RELEASE|ISOLATION LEVEL .*)$", "", sql.replace("INSERT IGNORE", "INSERT OR IGNORE")
                            )
                        ).rowcount
                    except sqlite3.Error as error:
                        count = str(error)
                    if (
                        it["result"] == "ok"
                        and it["shape"] != "savepoints"
                        and sql.startswith(("INSERT", "UPDATE", "DELETE"))
                    ):
                        self.hold(
                            "D16" + " D18" * (">=" in sql),
                            it["answers"][n] == count,
                            "a count differs from the replay",
                            sql,
                            count,
                            it,
                        )

    def schema(self):
        objects, failed = (
            set(),
            {self.entries.get(entry["pos"] - 1, entry)["txn"] for entry in self.h["log"] if entry["failed"]},
        )
        logged = {entry["txn"] for entry in self.h["log"]}
        for change in self.h["schema"]:
            if not self.hold("B15 D22", change["status"], "a schema change's lookup was never answered", change):
                break
            has_effect = change["took"] or change.get("spoiled")
            is_unanswered = change["result"] == "no answer" or change.get("code") == 1180
            is_void = change["txn"] in failed or self.mariadb and is_unanswered and change["txn"] in logged
            truths = ["committed" if change["took"] else "void" if is_void else "aborted"]
            if self.engine == "postgres" and change["sql"].startswith("DROP DATABASE"):
                # It takes effect before its commit, so its ID is unclear from the moment that it begins.
                truths = ["unclear"] if has_effect else ["unclear", "aborted"]
            self.hold(
                "B15 D22",
                change["status"] in truths,
                "a schema change's outcome is wrong",
                change,
            )
            self.hold(
                "D12 D20",
                not (has_effect and change["result"] == "error" and change["code"] != 1180),
                "a refused schema change took effect",
                change,
            )
            if change["took"]:
                objects = objects - set(change["removes"]) | set(change["adds"])
        for final in self.h["final"] if self.h["schema"] and all(it["status"] for it in self.h["schema"]) else ():
            self.hold(
                "D12",
                set(final["objects"]) == objects,
                "the schema is not what the changes left",
                final["at"],
                "lacks",
                sorted(objects - set(final["objects"])),
                "has",
                sorted(set(final["objects"]) - objects),
            )
        for witness in self.h["witness"]:
            self.hold("D13", not witness["error"], "a strong read misses an acknowledged schema change", witness)


def main(folder):
    h, count = load(folder), collections.Counter
    check, meta = Check(h), h["meta"][0]
    lines = [
        f"{meta['engine']}, {meta['members']} members ({meta.get('log_only', 0)} log-only), seed {meta['seed']}, lease {meta['lease']:g} s",
        f"faults {sum(check.faults.values())}: {dict(check.faults)}",
        f"writes {dict(count(w['result'] for w in h['write']))}, errors {dict(count(w['code'] for w in h['write'] if 'code' in w))}",
        f"reads {len(h['read'])}, lookups {dict(count(it['status'] for it in h['lookup']))}, log entries {len(h['log'])}",
        f"schema changes {dict(count(it['result'] + '/' + str(it['status']) for it in h['schema']))}, synod load {[it['committed'] for it in h['load']]}",
    ]
    lines.append(
        f"contenders' writes {dict(count(t['result'] for t in h['txn'] if 'op' in t))}, values read {sum(len(t['obs']) for t in h['txn'])}"
    )
    if missed := uncopied(h):
        lines.append(f"log entries that were trimmed before they were copied: {missed}")
    lines.append(f"not played: {[name for name in meta['faults'] if name not in check.faults]}")
    retries = count((w["code"], w["then"]) for w in h["write"] if "then" in w)
    lines.append(f"transactions that went on after a lock wait: {dict(retries)}")
    for name in dict.fromkeys(it["name"] for it in h["request"]):
        lines.append(f"answers in {name}: {dict(count(it['answer'] for it in h['request'] if it['name'] == name))}")
    lines += [f"cut short, and so not judged in full: {it['name']}: {it['text']}" for it in h["cut short"]]
    for gap in check.gaps:
        lines.append(
            "gap {seconds:6.2f} s  (router {router}; cores {idle:.0%} idle, sync {sync} s, load {load})  {fault}".format(
                **gap
            )
            + "  [over the lease, but the machine was busy]" * (gap["busy"] and not gap["in time"])
        )
    for promise, name in CHECKED.items():
        verdict = "BROKEN" if promise in check.broken else "held" if check.tried[promise] else "not checked"
        lines.append(f"{promise:4}{verdict:12}{name}" + f" ({check.tried[promise]})" * (verdict == "held"))
        for what, cases in check.broken.get(promise, {}).items():
            lines.append(
                f"      {known.label(meta['engine'], what)}: {what}, {len(cases)} times; first: {json.dumps(cases[0], separators=(',', ':'))[:700]}"
            )
    lines.append(
        "BROKEN: " + " ".join(it for it in CHECKED if it in check.broken)
        if check.broken
        else "Nothing broke, but a check was cut short."
        if h["cut short"]
        else "Every promise that was checked held."
    )
    new = {what for kinds in check.broken.values() for what in kinds if not known.issue(meta["engine"], what)}
    if check.broken:
        lines.append(f"NEW: {sorted(new)}" if new else "Each of them looks like a known issue.")
    print(*lines, sep="\n", flush=True)
    Path(folder, "verdicts.txt").write_text("\n".join(lines) + "\n")
    return 1 if new else 2 if h["cut short"] else 3 if check.broken else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
