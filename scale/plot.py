"""Draws the plots of journal/scale.md from scale/results: `python scale/plot.py COMMIT`. It needs matplotlib.

Each run is a folder NODES-COMMIT with what version 0.1's `scale/run` wrote, and for the faults an events.csv of `unix_s,what`.
"""

import csv
import math
import re
import sys
from pathlib import Path

from matplotlib.figure import Figure

ROOT = Path(__file__).parent.parent
GROUPS = {
    "everyday": ("Everyday scenarios", "#2166ac"),
    "others": ("The others", "#e08214"),
    "every_term": ("Every term", "#b2182b"),
    "why_not": ("Why not", "#1b7837"),
}


def read(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def tail(waits):
    """The p99, or the longest of fewer than 200."""
    return max(waits) if len(waits) < 200 else sorted(waits)[math.ceil(len(waits) * 0.99) - 1]


def waits_through_faults(run, axes):
    requests = read(run / "faults.csv")
    start = float(requests[0]["due_unix_s"])
    for group, (label, colour) in GROUPS.items():
        points = [(float(it["due_unix_s"]) - start, float(it["wait_ms"])) for it in requests if it["group"] == group]
        axes.scatter(*zip(*points), s=9, color=colour, label=label, linewidths=0)
    for event in read(run / "events.csv"):
        at = float(event["unix_s"]) - start
        axes.axvline(at, color="#555555", linewidth=0.8)
        axes.annotate(event["what"], (at, 1), xycoords=("data", "axes fraction"), xytext=(3, -11), textcoords="offset points")
    axes.axhline(2000, color="#b2182b", linewidth=0.8, linestyle="dashed")
    axes.set(yscale="log", ylim=(1, 10_000), xlabel="Seconds", ylabel="Wait, ms", title=f"{nodes(run)} machines")
    axes.legend(loc="lower right", ncols=len(GROUPS), markerscale=2)


def against_size(runs, waits, captures, cost):
    sizes, reports = [nodes(run) for run in runs], [(run / "report.txt").read_text() for run in runs]
    days = [read(run / "day.csv") for run in runs]
    for group, (label, colour) in GROUPS.items():
        tails = [tail([float(it["wait_ms"]) for it in day if it["group"] == group]) for day in days]
        waits.plot(sizes, tails, "o-", color=colour, label=label)
    for step in "capture revenue", "capture revenue_fine", "capture rated", "capture invoices", "plain revenue":
        captures.plot(sizes, [float(re.search(rf"{step} +([\d.]+) s", it)[1]) for it in reports], "o-", label=step)
    cost.plot(sizes, [float(re.search(r"== cost.*?([\d.]+) CPU-s", it, re.S)[1]) for it in reports], "o-")
    waits.set(title="The working day's p99, ms", yscale="log")
    captures.set(title="Seconds until committed", ylim=(0, None))
    cost.set(title="CPU-seconds a scenario of the mix", ylim=(0, None))
    for axes in waits, captures, cost:
        axes.set(xscale="log", xlabel="Machines")
        axes.set_xticks(sizes, map(str, sizes))
        axes.set_xticks([], minor=True)
    waits.legend()
    captures.legend()


def nodes(run):
    return int(run.name.split("-")[0])


def save(name, width, rows, columns, draw):
    canvas = Figure(figsize=(width, 4 * rows), layout="constrained")
    panels = canvas.subplots(rows, columns, squeeze=False).flatten()
    draw(*panels)
    for axes in panels:
        axes.spines[["top", "right"]].set_visible(False)
    canvas.savefig(ROOT / "docs" / name, dpi=100)


if __name__ == "__main__":
    runs = sorted(ROOT.glob(f"scale/results/*-{sys.argv[1]}"), key=nodes)
    save("scale-sizes.png", 13, 1, 3, lambda *panels: against_size(runs, *panels))
    save("scale-faults.png", 11, 1, 1, lambda axes: waits_through_faults(runs[-1], axes))
