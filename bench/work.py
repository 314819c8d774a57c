"""The rows of the table: what is run for each, and how its answers are checked.

A row first tries several thread counts briefly, and then runs the best one again for longer. Only
that second run is reported, so a lucky trial cannot be. A peer's best is its highest rate at any
latency; Synod's is its highest with p99 within the limit.
"""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import accumulate

from shell import ROOT, Failure, cpu_seconds, run, say
from systems import HOST, MEMBERS, Etcd, Synod, settle

P99_LIMIT_MS = 10
# A short trial meets fewer flushes and compactions than the run that follows it.
TRIAL_P99_LIMIT_MS = 9

# Skew and style.
TRANSFERS = {
    "one-client": ("uniform", "oneshot"),
    "zipf": ("zipf", "oneshot"),
    "hot": ("hot", "oneshot"),
    "uniform": ("uniform", "oneshot"),
    "zipf-interactive": ("zipf", "interactive"),
    "uniform-interactive": ("uniform", "interactive"),
}
ROWS = [*TRANSFERS, "open-loop", "log"]

OPEN_LOOP_RATES = [10_000, 30_000, 50_000, 75_000, 100_000, 125_000, 150_000, 200_000]
LOG_IN_FLIGHT = [2048, 4096, 8192]
ETCD_CLIENTS = [256, 1024, 2048]


def measure_system(system, options):
    """Returns each row's reported run, with its trials. A wrong answer voids them all."""
    transfers = [row for row in TRANSFERS if row in options.rows and system.driver]
    results = {}
    if transfers or (isinstance(system, Synod) and "open-loop" in options.rows):
        with started(system):
            results |= measure_transfers(system, transfers, options)
            if isinstance(system, Synod) and "open-loop" in options.rows:
                results["open-loop"] = measure_open_loop(system, options)
            system.check()
    if "log" in options.rows and isinstance(system, Synod):
        results["log"] = measure_log_alone(system, options)
    if "log" in options.rows and isinstance(system, Etcd):
        with started(system):
            results["log"] = measure_etcd(system, options)
    return results


@contextmanager
def started(system):
    say(f"Starting {system.title}")
    try:
        system.start()
        yield
    finally:
        system.stop()


def trial_seconds(options):
    return max(1, options.seconds * 3 // 8)


def show(row, load, result):
    figures = "{rate:11,.0f}/s   p50 {p50_ms:7.2f} ms   p99 {p99_ms:7.2f} ms".format(**result)
    say(f"  {row:20}{load:>14}{figures}" + (f"{result['cpu_us']:8.0f} µs CPU" if "cpu_us" in result else ""))
    return result


def with_cost(system, drive, threads, seconds):
    """Adds the servers' CPU time, counted until the replicas have applied everything too."""
    before = cpu_seconds(system.pids())
    result = drive(threads, seconds)
    ended = time.monotonic()
    settle(system)
    result["catch_up_s"] = round(time.monotonic() - ended, 1)
    result["cpu_us"] = (cpu_seconds(system.pids()) - before) / result["committed"] * 1e6
    return result


def best_of(system, row, counts, drive, options):
    """`drive(threads, seconds)` does the work, and returns its rate and latency."""

    def timed(threads, seconds):
        return show(row, f"{threads} threads", {"threads": threads, **drive(threads, seconds)})

    def merit(trial):
        too_slow = isinstance(system, Synod) and trial["p99_ms"] > TRIAL_P99_LIMIT_MS
        return -trial["p99_ms"] if too_slow else trial["rate"]

    trials = [timed(threads, trial_seconds(options)) for threads in counts] if len(counts) > 1 else []
    threads = max(trials, key=merit)["threads"] if trials else counts[0]
    return {**timed(threads, options.seconds), "trials": trials}


def measure_transfers(system, rows, options):
    if not rows:
        return {}
    writer, committed = system.writer(), 0

    def sysbench(member, *words):
        compiled = options.jit or "run" not in words
        script = ROOT / ("bench/peers/transfer.lua" if compiled else "bench/interpreted.lua")
        return run("sysbench", script, f"--accounts={options.accounts}", *system.sysbench_options(member), *words)

    def transfer(skew, style, threads, seconds):
        nonlocal committed
        load = [f"--skew={skew}", f"--style={style}", f"--threads={threads}", f"--time={seconds}"]
        result = parse_sysbench(sysbench(writer, *load, "--histogram=on", "run"))
        committed += result["committed"]
        return result

    sysbench(writer, "prepare")
    settle(system)
    results = {}
    for row in rows:
        skew, style = TRANSFERS[row]
        counts = [1] if row == "one-client" else options.threads or system.threads[row]
        drive = partial(with_cost, system, partial(transfer, skew, style))
        results[row] = best_of(system, row, counts, drive, options)

    with ThreadPoolExecutor() as pool:
        for verdict in pool.map(lambda member: sysbench(member, "verify"), MEMBERS):
            if f"match {committed} payments" not in verdict:
                raise Failure(f"{committed} payments were acknowledged, but a member says: {verdict.strip()}")
    say(f"  every member holds all {committed:,} payments, and the balances match")
    return results


def parse_sysbench(output):
    committed = int(re.search(r"total number of events:\s+(\d+)", output)[1])
    seconds = float(re.search(r"total time:\s+([\d.]+)s", output)[1])
    buckets = [(float(ms), int(count)) for ms, count in re.findall(r"^\s*([\d.]+) \|[* ]*(\d+)$", output, re.MULTILINE)]

    def percentile(share):
        running = accumulate(count for _, count in buckets)
        return next(ms for (ms, _), so_far in zip(buckets, running) if so_far >= share * committed)

    return {"committed": committed, "rate": committed / seconds, "p50_ms": percentile(0.5), "p99_ms": percentile(0.99)}


def measure_open_loop(system, options):
    """Raises the rate until the limit is well passed. Reports the highest that stayed within it."""
    work = ["--payment=double-entry", "--skew=zipf", "--connections=1000", f"--accounts={options.accounts}"]
    timing = ["--warmup=1s", f"--duration={trial_seconds(options)}s"]
    trials = []
    for rate in OPEN_LOOP_RATES:
        result = system.cluster.load(*work, *timing, f"--rate={rate}", "--drop")
        trials.append({key: result[key] for key in ("offered", "rate", "p50_ms", "p99_ms", "p999_ms")})
        show("open-loop", f"{rate} due", result)
        settle(system)
        if result["p50_ms"] > P99_LIMIT_MS:
            break
    within = [trial for trial in trials if trial["p99_ms"] <= P99_LIMIT_MS] or trials[:1]
    return {**within[-1], "trials": trials}


def measure_etcd(system, options):
    committed = 0

    def put(clients, seconds):
        nonlocal committed
        leader = f"{HOST}:{system.port(1)}"
        result = json.loads(run(ROOT / "target/release/etcd-puts", leader, "--clients", clients, "--seconds", seconds))
        committed += result["committed"]
        return result

    result = best_of(system, "log", options.threads or ETCD_CLIENTS, partial(with_cost, system, put), options)
    if any(system.revision(member) != 1 + committed for member in MEMBERS):
        raise Failure(f"not every member holds the {committed} puts that were acknowledged")
    return result


def measure_log_alone(system, options):
    """`synod load-log` starts log nodes of its own, and fails unless it can read everything back."""

    def append(in_flight, seconds):
        where = ["--dir", system.folder.with_name("log-alone"), "--port", options.port]
        load = ["--in-flight", in_flight, f"--duration={seconds}s", *{"--no-tls"}.intersection(options.up)]
        result = json.loads(run(options.binary, "load-log", *where, *load, "--json").splitlines()[-1])
        return {key: result[key] for key in ("rate", "p50_ms", "p99_ms")}

    return best_of(system, "log", options.threads or LOG_IN_FLIGHT, append, options)
