"""From results to a table, a plot and a summary."""

import json
import os
import re
import time
from pathlib import Path
from typing import NamedTuple

import floor
from shell import ROOT, Failure, run
from systems import SYSTEMS
from work import P99_LIMIT_MS

BEGIN, END = "<!-- bench/run writes from here -->", "<!-- to here -->"


class Target(NamedTuple):
    title: str
    row: str
    figure: str
    ratio: float  # To the best peer: at least this for a rate, and at most this for a cost.


TARGETS = [
    Target("Zipf, one round trip", "zipf", "rate", 10),
    Target("One hot account, one round trip", "hot", "rate", 25),
    Target("Uniform, one round trip", "uniform", "rate", 4),
    Target("Zipf, five round trips", "zipf-interactive", "rate", 1.5),
    Target("Uniform, five round trips", "uniform-interactive", "rate", 1.5),
    Target("CPU per commit, all servers (uniform)", "uniform", "cpu_us", 1 / 4),
    Target("One client, median latency", "one-client", "p50_ms", 2 / 3),
    Target("The log alone, 256 bytes", "log", "rate", 25),
]
FORMATS = {"rate": "{:,.0f}/s", "cpu_us": "{:,.0f} µs", "p50_ms": "{:.2f} ms"}


def describe_setting(options):
    try:
        commit = run("git", "-C", ROOT, "describe", "--always", "--dirty", "--exclude=*").strip()
    except Failure:
        commit = "unknown"
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return {
        "commit": commit,
        "date": time.strftime("%Y-%m-%d"),
        "machine": f"{len(os.sched_getaffinity(0))} cores" + (f" ({model[1]})" if model else ""),
        "load_average": round(os.getloadavg()[0], 1),
        "sync_us": floor.sync_us(options.dir),
        "round_trip_us": floor.round_trip_us(),
        "accounts": options.accounts,
        "seconds": options.seconds,
    }


def comparisons(systems):
    """For each target that was measured on both sides: it, Synod's run, the best peer's title and run, and a verdict."""
    for target in TARGETS:
        peers = {name: rows[target.row] for name, rows in systems.items() if target.row in rows}
        ours = peers.pop("synod", None)
        if ours and peers:
            is_rate = target.figure == "rate"
            best = (max if is_rate else min)(peers, key=lambda name: peers[name][target.figure])
            ratio = ours[target.figure] / peers[best][target.figure]
            is_met = ratio >= target.ratio if is_rate else ratio <= target.ratio
            verdict = "missed" if not is_met else "met" if ours["p99_ms"] <= P99_LIMIT_MS else "missed: p99"
            yield target, ours, best, peers[best], ratio, verdict


def markdown_table(header, rows):
    """A heading that starts with `>` is aligned to the right."""
    rule = ["--:" if title.startswith(">") else "---" for title in header]
    return "\n".join(
        "| " + " | ".join(map(str, row)) + " |" for row in [[title.lstrip(">") for title in header], rule, *rows]
    )


def ratio_table(systems):
    def line(target, ours, peer, theirs, ratio, verdict):
        shown = FORMATS[target.figure].format
        wanted = f"{'≥' if target.figure == 'rate' else '≤'} {target.ratio:.2g}x"
        figures = [shown(ours[target.figure]), f"{ours['p99_ms']:.1f}", shown(theirs[target.figure])]
        return [target.title, *figures, SYSTEMS[peer].title, f"**{ratio:.3g}x**", wanted, verdict]

    header = ["Work", ">Synod", ">its p99, ms", ">Best peer", "which is", ">Ratio", ">Target", ""]
    return markdown_table(header, [line(*comparison) for comparison in comparisons(systems)])


def detail_table(systems):
    columns = {"threads": ",", "rate": ",.0f", "p50_ms": ".2f", "p99_ms": ".2f", "cpu_us": ",.0f", "catch_up_s": ".1f"}
    header = [
        "System",
        "Row",
        ">Threads",
        ">Commits/s",
        ">p50, ms",
        ">p99, ms",
        ">CPU, µs/commit",
        ">Replicas' catch-up, s",
    ]
    lines = [
        [
            SYSTEMS[name].title,
            row,
            *(format(result[key], form) if key in result else "" for key, form in columns.items()),
        ]
        for name, rows in systems.items()
        for row, result in rows.items()
    ]
    return markdown_table(header, lines)


def plot(systems, file):
    import matplotlib  # Here, because it is slow to load and only the end of a run needs it.

    matplotlib.use("Agg")
    from matplotlib import pyplot, ticker

    figure, (closed, opened) = pyplot.subplots(1, 2, figsize=(11, 4.2), sharey=True, layout="constrained")
    for name, rows in systems.items():
        if "zipf" in rows:
            trials = rows["zipf"]["trials"] or [rows["zipf"]]
            closed.plot(*zip(*[(trial["rate"], trial["p99_ms"]) for trial in trials]), "o-", label=SYSTEMS[name].title)
    trials = systems.get("synod", {}).get("open-loop", {}).get("trials", [])
    for key, label, style in [("p999_ms", "p99.9", "o:"), ("p99_ms", "p99", "o-"), ("p50_ms", "p50", "o--")]:
        opened.plot(
            [trial["rate"] for trial in trials], [trial[key] for trial in trials], style, color="C0", label=label
        )

    closed.set(
        title="Zipf transfers, sysbench: p99 as threads are added", xscale="log", yscale="log", ylabel="latency, ms"
    )
    opened.set(title="Synod: Zipf double-entry payments, open loop", xlim=0)
    for axis in (closed.xaxis, closed.yaxis):
        axis.set_major_locator(ticker.LogLocator(subs=(1, 3)))
    for axes in (closed, opened):
        axes.axhline(P99_LIMIT_MS, color="grey", linewidth=1)
        axes.set_xlabel("payments a second")
        axes.xaxis.set_major_formatter(ticker.StrMethodFormatter("{x:,.0f}"))
        axes.xaxis.set_minor_formatter(ticker.NullFormatter())
        axes.yaxis.set_minor_formatter(ticker.NullFormatter())
        axes.yaxis.set_major_formatter(ticker.StrMethodFormatter("{x:g}"))
        axes.grid(alpha=0.25)
        if axes.get_legend_handles_labels()[0]:
            axes.legend(fontsize="small")
    figure.savefig(file, dpi=110)


def write(results, folder):
    """Writes benchmarks.json and .png, and replaces the marked part of benchmarks.md."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "benchmarks.json").write_text(json.dumps(results, indent=1) + "\n")
    plot(results["systems"], folder / "benchmarks.png")
    setting = (
        "Commit `{commit}`, {date}, on {machine}, with a load average of {load_average} beforehand. "
        "A synced 4 KiB write took {sync_us} µs there, and a loopback round trip {round_trip_us} µs. "
        "{accounts:,} accounts; runs of {seconds} s; {minutes} minutes in all. "
        "Every run, trials included, is in [benchmarks.json](benchmarks.json)."
    ).format(**results["setting"])
    figure = "![Latency against load](benchmarks.png)"
    section = "\n\n".join(
        [BEGIN, setting, ratio_table(results["systems"]), figure, detail_table(results["systems"]), END]
    )
    page = folder / "benchmarks.md"
    text = page.read_text() if page.exists() else f"{BEGIN}{END}\n"
    page.write_text(text.partition(BEGIN)[0] + section + text.partition(END)[2])


def summary(results):
    lines = [
        f"{name} {row}: {result['rate']:.0f}/s p50 {result['p50_ms']:.2f} p99 {result['p99_ms']:.2f} ms"
        + (f" cpu {result['cpu_us']:.0f} us" if "cpu_us" in result else "")
        + (f" threads {result['threads']}" if "threads" in result else "")
        for name, rows in results["systems"].items()
        for row, result in rows.items()
        if name == "synod" or "synod" not in results["systems"]
    ]
    for target, _, peer, theirs, ratio, verdict in comparisons(results["systems"]):
        figure = FORMATS[target.figure].format(theirs[target.figure])
        lines.append(f"{target.title}: {ratio:.3g}x {peer}'s {figure} (target {target.ratio:.2g}x, {verdict})")
    return "\n".join(lines + [f"{name} FAILED: {why}" for name, why in results["failures"].items()])
