"""Turns the CSV files into the plot, and into the tables between the marks in docs/speed.md."""

import csv
import re
import statistics

from .workload import ROOT

RESULTS = ROOT / "speed/results"
OTHER_SUITES = {"tpch": "TPC-H, scale 1", "electricity": "An electricity tariff", "freight": "A freight tariff"}
OURS = "#2166ac"
SERIES = [
    ("read_ms", "Only reading the terms", "|", "#555555"),
    ("whatif_ms", "whatif", "o", OURS),
    ("summary_ms", "DuckDB, hand-made summary table", "d", "#e08214"),
    ("duckdb_ms", "DuckDB rerun", "s", "#b2182b"),
]


def read(folder, name):
    def cell(text):
        return float(text) if text[:1].isdigit() else text

    with open(folder / f"{name}.csv") as file:
        return [{column: cell(text) for column, text in row.items()} for row in csv.DictReader(file)]


def speedup(row):
    return row["duckdb_ms"] / row["whatif_ms"]


def label(row):
    return f"{row['capture']}.{row['scenario']}"


def figure(value):
    if value == "":
        return "–"
    return f"{value:,.0f}" if value >= 10 else f"{value:.1f}" if value >= 1 else f"{value:.2g}"


def duration(ms):
    return f"{ms * 1e3:g} µs" if ms < 1 else f"{ms:g} ms" if ms < 1e3 else f"{ms / 1e3:g} s"


def verdict(rows):
    slower = [f"`{label(row)}`" for row in rows if speedup(row) < 1]
    median = figure(statistics.median(map(speedup, rows)))
    slow = f"Slower than the rerun ({len(slower)}): {', '.join(slower)}." if slower else "None is slower than the rerun."
    return f"The median of {len(rows)} scenarios is {median}×. {slow}"


def lines(cost, rows):
    """One capture's figures, for whoever watches a run."""
    made = (
        f"{cost['capture']}: captured in {cost['capture_ms']:.0f} ms and {cost['capture_mib']:.0f} MiB, to "
        f"{cost['bytes']:,} bytes; the plain query takes {cost['plain_ms']:.0f} ms and {cost['plain_mib']:.0f} MiB"
    )
    asked = (
        f"  {label(row):<40}{row['whatif_ms']:>8.2f} ms{speedup(row):>8.1f}×{row['terms']:>12,} terms" for row in rows
    )
    return "\n".join([made, *asked])


def table(columns, rows):
    """`columns` maps each heading to a function of a row. All but the first are figures."""
    lines = [list(columns), ["---", *["--:"] * (len(columns) - 1)]]
    lines += [[cell(row) for cell in columns.values()] for row in rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def scenario_table(rows, with_rivals):
    columns = {
        "Scenario": lambda row: f"`{label(row)}`",
        "Terms": lambda row: f"{row['terms']:,.0f}",
        "whatif, ms": lambda row: figure(row["whatif_ms"]),
        "DuckDB rerun, ms": lambda row: figure(row["duckdb_ms"]),
        "Speed-up": lambda row: f"**{figure(speedup(row))}×**",
    }
    if with_rivals:
        columns["Summary table, ms"] = lambda row: figure(row["summary_ms"])
        columns["Reading alone, ms"] = lambda row: figure(row["read_ms"])
    return table(columns, rows)


def capture_table(costs):
    columns = {
        "Capture": lambda cost: f"`{cost['capture']}`",
        "Plain query, ms": lambda cost: figure(cost["plain_ms"]),
        "Capture, ms": lambda cost: figure(cost["capture_ms"]),
        "Time": lambda cost: f"{cost['capture_ms'] / cost['plain_ms']:.1f}×",
        "Plain query, MiB": lambda cost: figure(cost["plain_mib"]),
        "Capture, MiB": lambda cost: figure(cost["capture_mib"]),
        "Memory": lambda cost: f"{cost['capture_mib'] / cost['plain_mib']:.1f}×",
        "Stored, MB": lambda cost: figure(cost["bytes"] / 1e6),
    }
    return table(columns, costs)


def plot(rows, path):
    from matplotlib.figure import Figure  # Slow to import, and workers never need it.

    canvas = Figure(figsize=(10, 6.4), layout="constrained")
    axes = canvas.subplots()
    for line, row in enumerate(rows):
        axes.plot([row["whatif_ms"], row["duckdb_ms"]], [line, line], color="#c6dbef", linewidth=3, zorder=1)
        if line and row["capture"] != rows[line - 1]["capture"]:
            axes.axhline(line - 0.5, color="#bbbbbb", linewidth=0.6)
    for column, name, marker, colour in SERIES:
        points = [(row[column], line) for line, row in enumerate(rows) if row[column] != ""]
        axes.scatter(*zip(*points), label=name, marker=marker, color=colour, s=42, zorder=2)
    axes.set(xscale="log", xlabel="Time on one core, 15 million calls", ylim=(len(rows) - 0.5, -0.5))
    axes.set_yticks(range(len(rows)), map(label, rows))
    axes.xaxis.set_major_formatter(lambda ms, _: duration(ms))
    axes.grid(axis="x", color="#e5e5e5")
    axes.set_axisbelow(True)
    speedups = axes.secondary_yaxis("right")
    speedups.set_yticks(range(len(rows)), (f"{figure(speedup(row))}×" for row in rows), color=OURS, weight="bold")
    for each in axes, speedups:
        each.tick_params(which="both", length=0)
        each.spines[:].set_visible(False)
    canvas.legend(loc="outside upper center", ncols=len(SERIES), frameon=False)
    canvas.savefig(path, dpi=110)


def replace(path, mark, text):
    between = re.compile(rf"(<!-- {mark} -->\n).*?(<!-- end -->)", re.S)
    document, count = between.subn(lambda match: f"{match[1]}{text}\n{match[2]}", path.read_text())
    assert count == 1, f"{path} has no place for {mark}"
    path.write_text(document)


def render():
    larkspur = read(RESULTS, "larkspur")
    replace(ROOT / "docs/speed.md", "larkspur", scenario_table(larkspur, with_rivals=True))
    plot(larkspur, ROOT / "docs/speed.png")

    costs = read(RESULTS, "larkspur-captures")
    replace(ROOT / "docs/speed.md", "larkspur captures", capture_table(costs))
    costs = [cost for name in OTHER_SUITES for cost in read(RESULTS, f"{name}-captures")]
    replace(ROOT / "docs/speed.md", "other captures", capture_table(costs))

    others = {name: read(RESULTS, name) for name in OTHER_SUITES}
    for name, rows in others.items():
        replace(ROOT / "docs/speed.md", name, f"{verdict(rows)}\n\n{scenario_table(rows, with_rivals=False)}")
    others["all"] = [row for rows in others.values() for row in rows]
    overview = {
        "Workload": lambda name: OTHER_SUITES.get(name, "All three"),
        "Scenarios": lambda name: str(len(others[name])),
        "Median speed-up": lambda name: f"{figure(statistics.median(map(speedup, others[name])))}×",
        "Worst": lambda name: f"{figure(min(map(speedup, others[name])))}×",
        "Slower than the rerun": lambda name: str(sum(speedup(row) < 1 for row in others[name])),
    }
    replace(ROOT / "docs/speed.md", "others", table(overview, others))
