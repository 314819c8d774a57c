"""The rows of the table: what is run for each, and which figures come of it."""

import json
import subprocess
import tempfile
from functools import partial
from pathlib import Path
from typing import NamedTuple

import oltp
import search
from shell import PATIENCE_SECONDS, Failure, cpu_seconds, disk_megabytes, resident_megabytes, run, say
from systems import Synod

P99_LIMIT_MS = 10
STOP_EARLY = f"--stop-above-p99={P99_LIMIT_MS}ms"
CONNECTIONS = 1000
# A peer may use any of these, and so may every system when latency does not matter.
CONNECTION_COUNTS = [2, 4, 8, 16, 32, 64, 128, 256, 512, CONNECTIONS]
SWEEP_SECONDS, CLOSED_LOOP_SECONDS = 2, 5
PROBE_SECONDS, WARMUP_SECONDS = 2, 3
ROUND_SECONDS, OLTP_SECONDS = 5, 10
# The size of a usual pool of connections.
POOL = 64
STEADY_SECONDS, STEADY_SAMPLES = 600, 10


class Work(NamedTuple):
    title: str
    load: str  # Options of `synod load`.
    seconds: int = 10
    runs: int = 1
    with_pool: bool = False  # Whether the closed loop is also measured with `POOL` connections.


DOUBLE_ENTRY = "--payment=double-entry --skew=zipf"
FOR_UPDATE = "--skew=zipf --style=interactive --for-update"
PAYMENTS = {
    "main": Work("The main number: double-entry Zipf payments", DOUBLE_ENTRY, 60, runs=3),
    "inserts-first": Work("The same with their inserts first", f"{DOUBLE_ENTRY} --inserts-first"),
    "call": Work("The same as one call of a stored program", f"{DOUBLE_ENTRY} --style=call"),
    "prepared": Work("The same as prepared statements, with a round trip each", f"{DOUBLE_ENTRY} --style=prepared"),
    "uniform": Work("Uniform transfers", "--skew=uniform"),
    "zipf": Work("Zipf transfers", "--skew=zipf"),
    "hot": Work("Transfers to one hot account", "--skew=hot"),
    "five-trips": Work("Zipf transfers in five round trips", "--skew=zipf --style=interactive"),
    "for-update": Work("Zipf transfers that read FOR UPDATE", FOR_UPDATE),
    "orm": Work("An ORM's service: nine reads of a balance to each such transfer", f"{FOR_UPDATE} --read-percent=90"),
    "reads": Work("Reads of one balance, which only Synod confirms", "--skew=zipf --read-percent=100", with_pool=True),
}
ROWS = [*PAYMENTS, "oltp", "round", "steady"]


def applies(row, kind):
    """The row store has no stored programs or subqueries. A round of the log needs no engine, so once is enough."""
    is_row_store = issubclass(kind, Synod) and not kind.up
    if row in ("call", "oltp"):
        return not is_row_store
    return {"round": is_row_store, "steady": issubclass(kind, Synod)}.get(row, True)


def measure(kind, row, options, hint):
    """Returns the figures of one run of a row. `hint` has a rate, and maybe a count of connections, to start from."""
    if row == "round":
        return measure_round(kind, options)
    if row == "steady":
        return measure_steady(kind, options)
    if row == "oltp":
        return measure_oltp(kind, options, hint)
    work, seconds = PAYMENTS[row], options.seconds or PAYMENTS[row].seconds
    with kind.started(options) as system:

        def loop(connections, seconds):
            return pay_briefly(system, work, connections, "max", seconds)

        closed_seconds = min(CLOSED_LOOP_SECONDS, seconds)
        counts, closed_loop = measure_closed_loop(system, loop, closed_seconds, hint.get("max_conns"))
        if work.with_pool:
            closed_loop["pool"] = round(loop(POOL, closed_seconds)["rate"])
        if options.closed_loop:
            return closed_loop
        counts = [CONNECTIONS] if issubclass(kind, Synod) else counts
        start = search.step_near(hint.get("rate") or closed_loop["max"] * 0.6)
        connections, step = search.best_probe(partial(probe, system, work), counts, start)

    figures = {"seconds": seconds, "conns": connections, "probed": search.rate_at(step)}
    for rate in search.descend(step):
        with kind.started(options) as system:
            if confirmed := confirm(system, work, connections, rate, seconds):
                return {"rate": rate} | figures | confirmed | closed_loop
    return {"rate": 0} | figures | closed_loop


def pay(system, work, connections, rate, seconds, *flags, warmup=1, each_second=lambda _second: None):
    """Returns the report of `synod load`, which fails unless it can read every acknowledged payment back.

    The report also gets `lag_s`: how long the replicas needed, after the last answer, to apply everything.
    """
    options = system.options
    command = [options.binary, "load", "--json", *system.load_options(), *work.load.split(), *flags]
    command += [f"--accounts={options.accounts}", f"--connections={connections}", f"--rate={rate}"]
    command += [f"--warmup={warmup}s", f"--duration={seconds}s", f"--timeout={PATIENCE_SECONDS}s"]
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as load:
            try:
                lag, last_line = follow(load.stderr, system, each_second)
            except BaseException:
                load.kill()
                raise
        if load.returncode != 0:
            raise Failure(f"`synod load` ended with: {last_line}")
        output.seek(0)
        report = json.load(output) | {"lag_s": lag}
    figures = "{measured_s:3.0f} s {rate:9,.0f}/s   p50 {p50_ms:7.2f} ms   p99 {p99_ms:7.2f} ms".format(**report)
    say(f"  {rate:>7} due on {connections:4} connections: {figures}")
    return report


def follow(progress, system, each_second):
    """Acts on each line of the load's progress. Returns the replicas' lag, and the last line."""
    second, lag, line = 0, None, ""
    for line in progress:
        if " p99 " in line:
            each_second(second := second + 1)
        elif line.startswith("Reading everything back"):
            lag = system.seconds_to_settle()
    return lag, line.strip()


def pay_briefly(system, work, connections, rate, seconds, *flags):
    """Making the accounts takes longer than a probe, so the probes on one cluster share theirs."""
    return pay(system, work, connections, rate, seconds, "--keep-accounts=accounts", *flags)


def measure_closed_loop(system, loop, seconds, start, counts=CONNECTION_COUNTS):
    """Returns the three best counts of connections, and the figures of a longer run of `loop` with the best."""
    rates = {}

    def rate_with(count):
        if count not in rates:
            rates[count] = loop(count, SWEEP_SECONDS)["rate"]
        return rates[count]

    # It climbs to a count that is better than both its neighbours.
    best, count = None, start or (256 if isinstance(system, Synod) else 32)
    while count != best:
        best, at = count, counts.index(count)
        count = max(counts[max(at - 1, 0) : at + 2], key=rate_with)
    report = loop(best, seconds)
    figures = {"max": round(report["rate"]), "max_conns": best, "max_p99": report["p99_ms"], "max_lag": report["lag_s"]}
    return sorted(rates, key=rates.get, reverse=True)[:3], figures


def has_held(report, seconds):
    is_complete = report["measured_s"] == seconds and report["unsent"] == report["check"]["unknown"] == 0
    return is_complete and report["p99_ms"] <= P99_LIMIT_MS


def probe(system, work, connections, rate):
    """One stall spoils a short probe where a full run could absorb it. So a probe that kept up gets a second try."""
    for _ in range(2):
        report = pay_briefly(system, work, connections, rate, PROBE_SECONDS, STOP_EARLY)
        if has_held(report, PROBE_SECONDS) or report["p50_ms"] > P99_LIMIT_MS / 2:
            break
    return has_held(report, PROBE_SECONDS)


def confirm(system, work, connections, rate, seconds):
    """Returns the figures of a full run on an empty cluster, if it holds."""
    meter = Meter(system, seconds)
    report = pay(system, work, connections, rate, seconds, STOP_EARLY, warmup=WARMUP_SECONDS, each_second=meter.sample)
    if not has_held(report, seconds):
        return None
    # `synod load` has read everything back, but only from the primary.
    balances = f"SELECT SUM(id * balance) FROM {report['tables']}_accounts"
    system.check_replicas(f"SELECT COUNT(*), SUM(amount * payer), ({balances}) FROM {report['tables']}_payments")
    return meter.figures(report)


class Meter:
    """Measures what a payment costs during a run on an empty cluster."""

    def __init__(self, system, seconds):
        self.system, self.logged, self.cpu = system, [], []
        # The last second is left out of the CPU time, since PostgreSQL's processes end in it with their connections.
        self.first, self.last = WARMUP_SECONDS, WARMUP_SECONDS + seconds - 1

    def sample(self, second):
        # The log is measured during the warm-up, when nothing has been trimmed yet and asking disturbs no figure.
        if second in (self.first - 2, self.first - 1):
            self.logged.append(tuple(self.system.logged()))
        elif second in (self.first, self.last):
            self.cpu.append(cpu_seconds(self.system.primary_pids()))

    def figures(self, report):
        payments = sum(second["rate"] for second in report["series"][self.first : self.last])
        cpu_us = round((self.cpu[1] - self.cpu[0]) / max(payments, 1) * 1e6)
        log_bytes, transactions = (after - before for before, after in zip(*self.logged))
        size = {"bytes": round(log_bytes / transactions)} if log_bytes > 0 and transactions else {}
        return latencies(report) | {"cpu": cpu_us} | size | {"lag": report["lag_s"]}


def latencies(report):
    return {name: report[f"{name}_ms"] for name in ("p50", "p99", "p999")}


def measure_oltp(kind, options, hint):
    """Only a closed loop, since sysbench's own pacing adds to the latency."""
    # Each connection prepares 38 statements, and a server allows 16,382.
    counts = [count for count in CONNECTION_COUNTS if count <= 256]
    with kind.started(options) as system:
        oltp.prepare(system)
        loop, seconds = partial(oltp.transact, system), options.seconds or OLTP_SECONDS
        _, figures = measure_closed_loop(system, loop, seconds, hint.get("max_conns", POOL), counts)
        oltp.check(system)
    return figures


def measure_round(kind, options):
    """`synod load-log` starts log nodes of its own, and fails unless it can read everything back."""
    seconds = options.seconds or ROUND_SECONDS
    with tempfile.TemporaryDirectory(prefix="synod-bench-", dir=options.dir) as home:
        where = ["--dir", Path(home) / "data", "--port", options.port]
        output = run(kind.binary(options), "load-log", *where, "--in-flight=1", f"--duration={seconds}s", "--json")
    report = json.loads(output.splitlines()[-1])
    # Older builds do not measure the floor.
    floor = {name.removesuffix("_ms"): round(ms, 3) for name, ms in report.get("floor", {}).items()}
    return {"seconds": seconds} | {name: round(ms, 3) for name, ms in latencies(report).items()} | floor


def measure_steady(kind, options):
    """The main row's payments at one rate for a long time, with samples of the primary's disk use and memory."""
    seconds = options.seconds or STEADY_SECONDS
    moments = {WARMUP_SECONDS + seconds * (index + 1) // STEADY_SAMPLES for index in range(STEADY_SAMPLES)} - {
        WARMUP_SECONDS
    }
    samples = {"log_mb": [], "store_mb": [], "memory_mb": []}
    with kind.started(options) as system:
        meter = Meter(system, seconds)

        def sample(second):
            meter.sample(second)
            if second in moments:
                for process in ("log", "store"):
                    samples[f"{process}_mb"].append(disk_megabytes(system.folder / f"m{system.primary}" / process))
                samples["memory_mb"].append(resident_megabytes(system.primary_pids()))

        work = PAYMENTS["main"]
        report = pay(system, work, CONNECTIONS, options.rate, seconds, warmup=WARMUP_SECONDS, each_second=sample)
        system.expect_no_failover()
    figures = {"seconds": seconds, "offered": options.rate, "rate": round(report["rate"]), "slowest": report["max_ms"]}
    figures |= meter.figures(report)
    return figures | {name: "/".join(map(str, values)) for name, values in samples.items()}
