"""Results as lines of `key=value`, and the tables and the plot that are made of nothing else."""

import hashlib
import statistics
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress

from shell import ROOT
from systems import SYSTEMS, OtherBuild, Synod
from work import P99_LIMIT_MS, PAYMENTS, POOL

BEGIN, END = "<!-- bench/run writes from here -->", "<!-- to here -->"
README, PAGE, PLOT = ROOT / "README.md", ROOT / "docs/reference/benchmarks.md", ROOT / "docs/reference/benchmarks.png"
# A commit's hash may happen to read as a number.
NOT_NUMBERS = {"commit"}
SHAPES = {row: work.title for row, work in PAYMENTS.items()} | {
    "main": "Double-entry Zipf payments",
    "oltp": "sysbench's `oltp_read_write`",
}
# Each engine, and the systems that it is compared with.
FAMILIES = {
    "synod-mariadb": ["other-mariadb", "galera", "semisync", "semisync-synced", "group", "mariadb"],
    "synod-postgres": ["postgres"],
    "synod": ["other"],
}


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


def by_system(results, row, systems=SYSTEMS):
    """Every run of a row counts, and one that failed counts as a rate of 0. No two systems or builds are merged.

    >>> runs = [{"system": name, "row": "main", "commit": "5b3795b"} for name in ("other-mariadb", "synod-mariadb")]
    >>> list(by_system(runs, "main"))
    ['Synod on MariaDB, 5b3795b', 'Earlier Synod on MariaDB, 5b3795b']
    """
    groups = defaultdict(list)
    for system in systems:
        for result in results:
            if (result["system"], result["row"]) == (system, row):
                groups[title_of(result)].append({"rate": 0} | result)
    return groups


def title_of(result):
    kind = SYSTEMS[result["system"]]
    if not issubclass(kind, Synod):
        return kind.title
    return f"{'Earlier ' * issubclass(kind, OtherBuild)}{kind.title}, {result['commit']}"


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


def spread(runs, figure):
    """The median, and the worst and best runs unless there is only one.

    >>> spread([{"max": 3000}, {}, {"max": 2000}], "max"), spread([{"max": 3000}], "max")
    ('**2,000** (0 to 3,000)', '3,000')
    """
    rates = [run.get(figure, 0) for run in runs]
    if len(rates) == 1:
        return f"{rates[0]:,}"
    return f"**{statistics.median_low(rates):,}** ({min(rates):,} to {max(rates):,})"


def main_table(groups):
    def line(title, runs):
        details = cells(median_run(runs, "rate"), conns=",", p50=".1f", p99=".1f", cpu=",", bytes=",", lag=".2f")
        stolen = ", ".join(str(run["stolen"]) for run in sorted(runs, key=lambda run: run["rate"]) if "stolen" in run)
        return [title, count(runs), spread(runs, "rate"), *details, stolen]

    groups = searches(groups)
    header = ["", "Runs", f"Held for {distinct(groups.values(), 'seconds')} s", "Connections", "p50, ms", "p99, ms"]
    header += ["CPU, µs", "Log, bytes", "Lag, s", "Stolen, s"]
    return [table(header, [line(*group) for group in groups.items()])] if groups else []


def shape_tables(results, cell, shapes):
    """A table for each engine, with a line for each shape and a column for each system."""
    for engine, others in FAMILIES.items():
        systems = [engine, *others]
        lines = {
            name: {title: cell(runs) for title, runs in by_system(results, row, systems).items()}
            for row, name in shapes.items()
        }
        titles = [title_of(result) for system in systems for result in results if result["system"] == system]
        columns = [title for title in dict.fromkeys(titles) if any(line.get(title) for line in lines.values())]
        rows = [[name, *(line.get(title, "") for title in columns)] for name, line in lines.items()]
        if columns:
            yield table(["", *columns], [row for row in rows if any(row[1:])])


def closed_loop(runs):
    p99 = median_run(runs, "max").get("max_p99")
    pool = f"; {spread(runs, 'pool')} on {POOL} connections" if distinct([runs], "pool") else ""
    return spread(runs, "max") + (f" at {p99:,.0f} ms" if p99 else "") + pool


def open_loop(runs):
    searched = searches({"": runs})
    return spread(searched[""], "rate") if searched else ""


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
    days = sorted(result["date"].partition("T")[0] for result in results)
    parts = [f"Measured from {days[0]} to {days[-1]}. Cores and processor: {distinct([results], 'machine')}."]
    parts += [f"![The highest rates within the limit]({PLOT.name})", *main_table(by_system(results, "main"))]
    other_shapes = {row: name for row, name in SHAPES.items() if row != "main"}
    sections = {
        f"Other shapes, a second at p99 ≤ {P99_LIMIT_MS} ms": shape_tables(results, open_loop, other_shapes),
        "Closed loops: the most a second, and its p99": shape_tables(results, closed_loop, SHAPES),
        "One round of the log": round_table(rounds) if (rounds := by_system(results, "round")) else [],
        "A steady run": steady_tables(by_system(results, "steady")),
    }
    for title, tables in sections.items():
        if tables := list(tables):
            parts += [f"### {title}", *tables]
    return "\n\n".join(parts)


def summary(results):
    """The README's table: each engine's main number, and that of the best peer for it."""

    def best(systems):
        groups = searches(by_system(results, "main", systems))
        return max(groups.items(), key=lambda group: median_run(group[1], "rate")["rate"], default=None)

    def is_peer(kind):
        return not issubclass(kind, Synod) and len(kind.members) > 1

    rows = []
    for engine, others in FAMILIES.items():
        own, peer = best([engine]), best([name for name in others if is_peer(SYSTEMS[name])])
        if own:
            compared = f"{peer[0]}: {spread(peer[1], 'rate')}" if peer else ""
            rows.append([SYSTEMS[engine].title, spread(own[1], "rate"), compared])
    return table(["", f"Payments a second at p99 ≤ {P99_LIMIT_MS} ms", "The best peer"], rows)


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
            median, colour = statistics.median_low(rates), "C0" if name.startswith("Synod") else "silver"
            bars = axes.barh(name, median, xerr=[[median - min(rates)], [max(rates) - median]], color=colour)
            axes.bar_label(bars, [f"{median:,}"], padding=4)
        axes.set_title(title, loc="left", fontsize="medium")
        axes.set(xticks=[], xmargin=0.12, frame_on=False)
        axes.invert_yaxis()
    figure.suptitle(f"Payments a second at p99 ≤ {P99_LIMIT_MS} ms: the median, and the range of the runs")
    figure.savefig(file, dpi=110, metadata={"Description": fingerprint(results)})


def pages(results):
    """The text that each page should have."""

    def with_marked_part(page, part):
        text = page.read_text()
        return text.partition(BEGIN)[0] + f"{BEGIN}\n\n{part}\n\n{END}" + text.partition(END)[2]

    return {PAGE: with_marked_part(PAGE, markdown(results)), README: with_marked_part(README, summary(results))}


def write(results):
    for page, text in pages(results).items():
        page.write_text(text)
    if results:
        plot(results, PLOT)


def is_current(results):
    """Whether the pages' marked parts and the plot are what these results make."""
    has_plot = PLOT.exists() and fingerprint(results).encode() in PLOT.read_bytes()
    return (has_plot or not results) and all(page.read_text() == text for page, text in pages(results).items())
