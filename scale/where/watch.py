"""Prints what this machine and its node have used so far, four times a second, until the node ends.

    python -m scale.where.watch PID
"""

import os
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

EVERY_S = 0.25
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
#: The scheduler's threads. The others move bytes, keep timers and wait for the disk.
POOLS = ["interactive", "scan", "upkeep", "bulk"]
MACHINE = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
COLUMNS = [*MACHINE, *POOLS, "runtime", "runnable", "sent_kb", "received_kb", "read_kb", "written_kb", "resident_mb", "loop_us"]


def loop_us() -> int:
    """The time of a fixed piece of work, by which machines can be compared."""
    times = []
    for _ in range(20):
        began = time.perf_counter()
        sum(it * it for it in range(100_000))
        times.append(time.perf_counter() - began)
    return round(min(times) * 1e6)


class Threads:
    """Nanoseconds that the node's threads have run, by pool, and have waited for a core. Threads come and go."""

    def __init__(self, process: Path) -> None:
        self._process = process
        self._seen: dict[str, tuple[int, int]] = {}
        self._totals: Counter[str] = Counter()

    def milliseconds(self) -> dict[str, int]:
        for thread in (self._process / "task").iterdir():
            with suppress(OSError):
                name = (thread / "comm").read_text().strip()
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                had_run, had_waited = self._seen.get(thread.name, (0, 0))
                self._totals.update({name if name in POOLS else "runtime": ran - had_run, "runnable": waited - had_waited})
                self._seen[thread.name] = ran, waited
        return {name: total // 10**6 for name, total in self._totals.items()}


def machine() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes pass two interfaces.
    sent, received = (max((int(link[at]) for link in links if link[0] != "lo"), default=0) >> 10 for at in (9, 1))
    return {name: int(count) * TICK_MS for name, count in zip(MACHINE, ticks, strict=False)} | {"sent_kb": sent, "received_kb": received}


def node(process: Path) -> dict[str, int]:
    lines = ((process / "io").read_text() + (process / "status").read_text()).splitlines()
    fields = {words[0]: words[1] for line in lines if len(words := line.split()) > 1}
    sizes = {"read_kb": "read_bytes:", "written_kb": "write_bytes:", "resident_mb": "VmRSS:"}
    return {name: int(fields.get(field, 0)) >> 10 for name, field in sizes.items()}


def main() -> None:
    process = Path("/proc", sys.argv[1])
    threads, speed = Threads(process), {"loop_us": loop_us()}
    print("unix_s", *COLUMNS, sep=",")
    with suppress(FileNotFoundError, ProcessLookupError):
        while True:
            used = machine() | node(process) | threads.milliseconds() | speed
            print(f"{time.time():.3f}", *(used.get(name, 0) for name in COLUMNS), sep=",", flush=True)
            time.sleep(EVERY_S)


main()
