"""Results as lines of `key=value`, and the tables and the plot that are made of nothing else."""

import hashlib
import statistics
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress

from systems import SYSTEMS, Synod
from work import P99_LIMIT_MS, PAYMENTS, POOL

BEGIN, END = "<!-- bench/run writes from here -->", "<!-- to here -->"
PAGE, PLOT = "benchmarks.md", "benchmarks.png"
# A commit's hash may happen to read as a number.
NOT_NUMBERS = {"commit"}
SPREAD = ["Worst", "Median", "Best", "Connections"]


def to_line(result: Mapping[str, object]) -> str:
    return " ".join(
        f"{key}={value:g}" if isinstance(value, float) else f"{key}={value}" for key, value in result.items()
    )


def from_line(line):
    def typed(key, text):
        for number in () if key in NOT_NUMBERS else (int, float):
            with suppress(ValueError):
                return key, number(text)
        return key, text

    return dict(typed(*word.split("=", 1)) for word in line.split())


def read(file):
    return [from_line(line) for line in file.read_text().splitlines() if line.strip() and not line.startswith("#")]


def by_system(results, row):
    """Every run of a row counts, and one that failed counts as a rate of 0. Each build of Synod is a system."""
    groups = defaultdict(list)
    for result in sorted(results, key=lambda result: list(SYSTEMS).index(result["system"])):
        if result["row"] == row:
            kind = SYSTEMS[result["system"]]
            title = f"{kind.title}, {result['commit']}" if issubclass(kind, Synod) else kind.title
            groups[title].append({"rate": 0} | result)
    return groups


def median_run(runs, figure):
    """Of an even number of runs, the one below the middle."""
    return sorted(runs, key=lambda run: run.get(figure, 0))[(len(runs) - 1) // 2]


def table(header, rows):
    rule = ["---"] + ["--:"] * (len(header) - 1)
    return "\n".join("| " + " | ".join(map(str, row)) + " |" for row in [header, rule, *rows])


def cells(run, **forms):
    return [format(run[key], form) if key in run else "" for key, form in forms.items()]


def count(runs):
    failed = sum("failed" in run for run in runs)
    return f"{len(runs)}, of which {failed} failed" if failed else len(runs)


def searches(groups):
    """Leaves out the runs that had only a closed loop."""
    kept = {title: [run for run in runs if "seconds" in run or "failed" in run] for title, runs in groups.items()}
    return {title: runs for title, runs in kept.items() if runs} if distinct(groups.values(), "seconds") else {}


def payment_tables(groups):
    def limited(title, runs):
        rates = [run["rate"] for run in runs]
        spread = [f"{min(rates):,}", f"**{statistics.median_low(rates):,}**", f"{max(rates):,}"]
        details = cells(median_run(runs, "rate"), conns=",", p50=".1f", p99=".1f", cpu=",", bytes=",", lag=".2f")
        stolen = ", ".join(str(run["stolen"]) for run in sorted(runs, key=lambda run: run["rate"]) if "stolen" in run)
        return [title, count(runs), *spread, *details, stolen]

    rows = [limited(title, runs) for title, runs in searches(groups).items()]
    details = ["p50, ms", "p99, ms", "Primary's CPU, µs", "Log, bytes", "Lag, s", "Stolen, s"]
    open_loop = [
        f"Open loop: the highest rate that held p99 ≤ {P99_LIMIT_MS} ms for {distinct(groups.values(), 'seconds')} s.",
        table(["Payments a second", "Runs", *SPREAD, *details], rows),
    ]
    return (open_loop if rows else []) + closed_loop_table(groups, "Payments")


def closed_loop_table(groups, unit="Transactions"):
    has_pool = bool(distinct(groups.values(), "pool"))

    def line(title, runs):
        rates = [run.get("max", 0) for run in runs]
        spread = [f"{rate:,}" for rate in (min(rates), statistics.median_low(rates), max(rates))]
        pool = cells(median_run(runs, "pool"), pool=",") * has_pool
        return [title, *spread, *cells(median_run(runs, "max"), max_conns=",", max_p99=".1f", max_lag=".2f"), *pool]

    header = [f"{unit} a second", *SPREAD, "p99, ms", "Lag, s"] + [f"Median with {POOL} connections"] * has_pool
    return ["Closed loop: the highest rate at any latency.", table(header, [line(*group) for group in groups.items()])]


def round_table(groups):
    def line(title, run):
        ratio = f"**{run['p50'] / run['round']:.2f}**" if "round" in run else "failed" if "failed" in run else ""
        return [title, *cells(run, p50=".3f", p99=".3f", sync=".3f", round_trip=".3f", round=".3f"), ratio]

    header = ["Each run, ms", "p50", "p99", "One sync", "One round trip", "Floor", "p50 / floor"]
    return [table(header, [line(title, run) for title, runs in groups.items() for run in runs])]


def steady_tables(groups):
    summary = (
        "{title}, offered {offered:,} payments a second for {seconds} s, made {rate:,}: p50 {p50:.1f} ms, p99 {p99:.1f}"
        " ms, **p99.9 {p999:.1f} ms**, and the slowest took {slowest:.0f} ms."
        " A payment took {cpu} µs of the primary's CPU, and {bytes} bytes of log."
    )
    series = {"log_mb": "log on disk", "store_mb": "store on disk", "memory_mb": "memory"}
    for title, runs in groups.items():
        for run in runs:
            if "failed" in run:
                yield f"{title} failed."
                continue
            rows = [[name, *str(run[key]).split("/")] for key, name in series.items()]
            moments = [f"{run['seconds'] * index // (len(rows[0]) - 1)} s" for index in range(1, len(rows[0]))]
            yield summary.format(title=title, **{"bytes": "an unknown number of"} | run)
            yield table(["The primary's MB after", *moments], rows)


def distinct(groups, key):
    return ", ".join(sorted({str(run[key]) for runs in groups for run in runs if key in run}))


def markdown(results):
    if not results:
        return "No run by this method has been recorded yet."
    commits, machines = (distinct([results], key) for key in ("commit", "machine"))
    dates = sorted(result["date"] for result in results)
    loads = [result["load"] for result in results]
    setting = (
        f"Commits: {commits}. From {dates[0]} to {dates[-1]}. Cores and processor: {machines}."
        f" The load average before a run was {min(loads)} to {max(loads)}, which includes what was left of the last."
        " Figures beside the rates are those of the median run."
    )
    parts = [setting, f"![The highest rates within the limit]({PLOT})"]
    sections = [(row, work.title, payment_tables) for row, work in PAYMENTS.items()]
    sections += [("oltp", "sysbench's oltp_read_write", closed_loop_table)]
    sections += [("round", "One round of the log", round_table), ("steady", "A steady run", steady_tables)]
    for row, title, tables in sections:
        if groups := by_system(results, row):
            parts += [f"### {title}", *tables(groups)]
    return "\n\n".join(parts)


def fingerprint(results):
    """Goes into the plot's file, whose other bytes depend on the version of matplotlib."""
    return hashlib.sha256(markdown(results).encode()).hexdigest()


def plot(results, file):
    import matplotlib  # Here, because it is slow to load, and measuring and checking do without it.

    matplotlib.use("Agg")
    from matplotlib import pyplot

    panels = [(work.title, groups) for row, work in PAYMENTS.items() if (groups := searches(by_system(results, row)))]
    heights = [len(groups) + 2 for _, groups in panels]
    figure = pyplot.figure(figsize=(9, 0.6 + 0.22 * sum(heights)), layout="constrained")
    grid = figure.add_gridspec(len(panels), height_ratios=heights) if panels else []
    for cell, (title, groups) in zip(grid, panels):
        axes = figure.add_subplot(cell)
        for name, runs in groups.items():
            rates = [run["rate"] for run in runs]
            median, colour = statistics.median_low(rates), "C0" if name.startswith(Synod.title) else "silver"
            bars = axes.barh(name, median, xerr=[[median - min(rates)], [max(rates) - median]], color=colour)
            axes.bar_label(bars, [f"{median:,}"], padding=4)
        axes.set_title(title, loc="left", fontsize="medium")
        axes.set(xticks=[], xmargin=0.12, frame_on=False)
        axes.invert_yaxis()
    figure.suptitle(f"Payments a second at p99 ≤ {P99_LIMIT_MS} ms: the median, and the range of the runs")
    figure.savefig(file, dpi=110, metadata={"Description": fingerprint(results)})


def page_with(results, folder):
    text = (folder / PAGE).read_text() if (folder / PAGE).exists() else f"{BEGIN}{END}\n"
    return text.partition(BEGIN)[0] + "\n\n".join([BEGIN, markdown(results), END]) + text.partition(END)[2]


def write(results, folder):
    (folder / PAGE).write_text(page_with(results, folder))
    if results:
        plot(results, folder / PLOT)


def is_current(results, folder):
    """Whether the page's marked part and the plot are what these results make."""
    has_plot = (folder / PLOT).exists() and fingerprint(results).encode() in (folder / PLOT).read_bytes()
    return (has_plot or not results) and (folder / PAGE).read_text() == page_with(results, folder)
