"""One node on one core, with calls that are padded by a column of random text, and with the same calls unpadded."""

import os
import random
import re
import statistics
import sys
from pathlib import Path

from .render import figure, table
from .suites import larkspur, placement
from .systems import Node, heap_mib, timed_ms
from .workload import read_toml

REPEATS = 21


def run(args):
    node_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores or {node_core})
    figures, answers = [], []
    for padding_bytes in (0, args.padding_bytes):
        answers.append([])
        with Node(args.binary, None, node_core) as node:
            figures.append(dict(measure(node, args.calls, padding_bytes, answers[-1])))
    narrow, padded = figures
    columns = {
        f"{args.calls:,} calls": str,
        "Unpadded": lambda name: figure(narrow[name]),
        f"With {args.padding_bytes:,} bytes more": lambda name: figure(padded[name]),
        "Ratio": lambda name: figure(padded[name] / narrow[name] if narrow[name] else ""),
    }
    print(table(columns, narrow))
    if answers[0] != answers[1]:
        sys.exit("the padding changed an answer")


def measure(node, calls, padding_bytes, answers):
    """Yields each figure with its name, and adds what each query and scenario gave to `answers`."""

    def answer(sql):
        answers.append(sorted(node.run(sql).fetchall(), key=repr))

    for spec in read_toml("crates/larkspur/workload.toml")["table"]:
        name = spec["name"]
        padding = ", padding text" if name == "calls" and padding_bytes else ""
        node.run(f"CREATE TABLE {name} ({spec['columns']}{padding}){placement(spec.get('distributed_by'))}")
        took_ms, peak_mib = node.cost(f"COPY {name} FROM 'larkspur://{name}?calls={calls}&padding_bytes={padding_bytes}'")
        if name == "calls":
            yield "Load, ms", took_ms
            yield "Load, MiB of heap", peak_mib
    tables = node.run("SELECT name, rows, bytes FROM whatif.tables").fetchall()
    rows = {name: count for name, count, _ in tables}
    yield "Stored, MB", sum(size for *_, size in tables) / 1e6

    captures = larkspur().captures
    query = captures[0].fill(captures[0].query)
    node.stop()
    evict(node.data.name)
    yield "Start and first rerun, ms", timed_ms(lambda: (node.start(), answer(query)))
    yield "Start and first rerun, MB read", (before := read_bytes(node)) / 1e6
    evict(node.data.name)
    yield "Rerun from disk, ms", timed_ms(lambda: answer(query))
    yield "Rerun from disk, MB read", (read_bytes(node) - before) / 1e6
    yield "Rerun from memory, ms", statistics.median(timed_ms(lambda: answer(query)) for _ in range(REPEATS))

    for capture in captures:
        evict(node.data.name)
        with heap_mib([node.process.pid]) as heaps:
            took_ms = timed_ms(lambda: node.run(capture.create()))
        yield f"Capture of `{capture.name}` from disk, ms", took_ms
        yield f"Capture of `{capture.name}`, MiB of heap", max(heaps)
    yield "All four captures, MB", sum(node.size(capture)[1] for capture in captures) / 1e6
    for capture in captures:
        for scenario in capture.scenarios[0], capture.scenarios[-1]:
            rng = random.Random(scenario.name)
            what_ifs = [capture.what_if(scenario.draw(rng, rows)) for _ in range(REPEATS)]
            times_ms = [timed_ms(lambda: answer(what_if)) for what_if in what_ifs]
            yield f"`{capture.name}.{scenario.name}`, ms", statistics.median(times_ms)


def evict(folder):
    """Drops the files from the page cache."""
    for path in filter(Path.is_file, Path(folder).rglob("*")):
        with open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_bytes(node):
    return int(re.search(r"^read_bytes: (\d+)", Path(f"/proc/{node.process.pid}/io").read_text(), re.M)[1])
