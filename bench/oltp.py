"""sysbench's oltp_read_write: transactions of 20 round trips, of which 14 read and 4 write."""

import re

from shell import Failure, run, say
from systems import System

TABLES, ROWS_PER_TABLE = 4, 100_000
# Every transaction deletes a row and puts it back, so the counts never change.
COUNTS = "SELECT " + ", ".join(f"(SELECT COUNT(*) FROM sbtest{table + 1})" for table in range(TABLES))
TOTALS = "SELECT " + ", ".join(f"(SELECT SUM(k) FROM sbtest{table + 1})" for table in range(TABLES))


def sysbench(system: System, *words: str) -> str:
    sizes = [f"--tables={TABLES}", f"--table-size={ROWS_PER_TABLE}"]
    return run("sysbench", "oltp_read_write", *system.sysbench_options(), *sizes, "--auto-inc=off", *words)


def prepare(system: System) -> None:
    sysbench(system, "prepare")
    system.settle()


def transact(system: System, connections: int, seconds: int) -> dict[str, float]:
    """Runs a closed loop, and returns its transactions a second and their p99."""
    output = sysbench(system, f"--threads={connections}", f"--time={seconds}", "--percentile=99", "run")
    found = re.search(r"transactions:.*?\(([\d.]+) per sec.*99th percentile: +([\d.]+)", output, re.DOTALL)
    if not found:
        raise Failure(f"sysbench printed no rate: {output[-200:]}")
    rate, p99_ms = map(float, found.groups())
    say(f"  sysbench on {connections:4} connections: {seconds:3} s {rate:9,.0f}/s   p99 {p99_ms:7.2f} ms")
    return {"rate": rate, "p99_ms": p99_ms, "lag_s": system.seconds_to_settle()}


def check(system: System) -> None:
    """No row may be missing, and the replicas must agree with the primary."""
    counts = system.ask(system.primary, COUNTS)
    if counts != [str(ROWS_PER_TABLE)] * TABLES:
        raise Failure(f"sysbench's tables have {counts} rows")
    system.check_replicas(TOTALS)
