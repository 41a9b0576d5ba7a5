"""A cluster whose etcds get a small share of a core, so that tens of nodes load them as many more load a whole one."""
import glob
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from lab import LAB, Cluster

SEEDS = range(5)
CORES = sorted(os.sched_getaffinity(0))
PEER_PORT = 12000
# Short enough that no stop costs an election.
REFILL_EVERY_S, LOOK_EVERY_S, SAVED_FOR_S = 0.05, 0.003, 0.2


class WeakVoters(Cluster):
    """Each node is on one of `cores`. While `share` is set, every etcd gets so much of a core: with 0, none."""

    def __init__(self, n: int, share: float | None = None, cores: Sequence[int] = CORES) -> None:
        # No disk is to set the pace. Under 1 GiB is used, but with under 8 free every node would take a ballast.
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16G", "lab", LAB], check=True)
        super().__init__(n=n, port=10000, flags=["--memory-mib", "512"])
        self.share, self.cores = share, cores

    def __enter__(self) -> "WeakVoters":
        """Starts all nodes at once, and waits for none."""
        threading.Thread(target=self._ration, daemon=True).start()
        for i in range(self.n): self.start(i, prefix=["taskset", "-c", str(self.cores[i % len(self.cores)])])
        return self

    def _watch(self) -> None: """Memory is not watched, which would take much of a core for so many nodes."""
    def peer(self, i: int) -> str: return f"127.0.0.1:{PEER_PORT + 3 * i}"

    def etcds(self) -> dict[int, int]:
        """For each process of etcd, its node."""
        nodes, found = {process.pid: i for i, process in list(self.procs.items())}, {}
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - set(nodes):
            with suppress(OSError, KeyError):
                node = nodes[os.getpgid(pid)]
                if b"--data-dir" in Path(f"/proc/{pid}/cmdline").read_bytes(): found[pid] = node
        return found

    def wake(self, nodes: Iterable[int], gap_s: float) -> None:
        for i in nodes:
            os.kill(self.procs[i].pid, signal.SIGCONT)
            time.sleep(gap_s)

    @contextmanager
    def measuring(self, title: str) -> Iterator[None]:
        before, began = self._counts(), time.time()
        yield
        took = time.time() - began
        rates = ", ".join(f"{(count - before[name]) / took:.1f} {name}" for name, count in self._counts().items())
        sockets = subprocess.check_output(["ss", "-Htan", "exclude", "time-wait", "sport", f":{PEER_PORT + 1}"])
        print(f"{title}, {took:.0f} s: {len(self.etcds())} etcds, the first with {len(sockets.splitlines())} sockets.",
              f"A second: {rates}")

    def _counts(self) -> dict[str, int]:
        def logged(files: str, text: bytes) -> int:
            return sum(Path(path).read_bytes().count(text) for path in glob.glob(f"{self.dir}/{files}"))

        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:3] == "Tcp")
        return {"new connections": int(values[names.index("PassiveOpens")]),
                "abandoned handshakes": logged("*/voter/etcd.log", b"rejected connection"),
                "leases not renewed": logged("*.log", b"the lease was not renewed")}

    def _ration(self) -> None:
        """Goes by the processor time used, so that a share is the same on a busy machine."""
        allowed_s: dict[int, float] = {}
        stopped: set[int] = set()
        refilled = time.time()
        while True:
            share, passed_s = self.share, time.time() - refilled
            if passed_s >= REFILL_EVERY_S:
                refilled += passed_s
                allowed_s = {} if share is None else {
                    pid: min(allowed_s.get(pid, used_s(pid)) + share * passed_s, used_s(pid) + share * SAVED_FOR_S)
                    for pid in self.etcds()}
            spent = {pid for pid, allowed in allowed_s.items() if used_s(pid) >= allowed}
            for pid in spent ^ stopped:
                with suppress(OSError): os.kill(pid, signal.SIGSTOP if pid in spent else signal.SIGCONT)
            stopped = spent
            time.sleep(REFILL_EVERY_S if share is None else LOOK_EVERY_S)


def used_s(pid: int) -> float:
    """A process's processor time, by the clock that clock_getcpuclockid gives for it. One that has ended has none."""
    try: return time.clock_gettime((~pid << 3) | 2)
    except OSError: return 0
