"""Starting and stopping whatif: a lone node, or a cluster on this machine."""

import json
import os
import re
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import duckdb
import psycopg

START_TIMEOUT_S = 60
MEMORY_SAMPLE_S = 0.005


def timed_ms(action):
    started = time.perf_counter()
    action()
    return (time.perf_counter() - started) * 1e3


def open_duckdb(**config):
    duck = duckdb.connect(config=config)
    duck.execute("SET enable_progress_bar = false; SET integer_division = true")
    return duck


@contextmanager
def heap_mib(pids):
    """Yields a list that fills with samples of the largest heap among the processes."""
    samples, done = [], threading.Event()

    def sample():
        while not samples or not done.wait(MEMORY_SAMPLE_S * len(pids)):
            statuses = (Path(f"/proc/{pid}/status").read_text() for pid in pids)
            samples.append(max(int(re.search(r"RssAnon:\s+(\d+)", status)[1]) for status in statuses) / 1024)

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield samples
    finally:
        done.set()
        sampler.join()


class Service:
    """Keeps its state in a temporary folder, and may load Parquet files from `imports`."""

    def __init__(self, binary, imports=None):
        self.binary, self.flags = binary, ["--import-folder", imports] if imports else []

    def __enter__(self):
        self.data = tempfile.TemporaryDirectory(prefix="whatif-speed-")
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()
        self.data.cleanup()

    def connect(self, address):
        deadline = time.monotonic() + START_TIMEOUT_S
        while True:
            try:
                self.connection = psycopg.connect(
                    f"postgresql://whatif@{address}/whatif", autocommit=True, prepare_threshold=None
                )
                return
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def run(self, sql):
        return self.connection.execute(sql)

    def export(self, table, path):
        with self.connection.cursor().copy(f"COPY {table} TO STDOUT (FORMAT csv)") as rows, open(path, "wb") as file:
            file.writelines(rows)

    def size(self, capture):
        """Its terms, and the bytes of one copy."""
        return self.run(f"SELECT terms, bytes FROM whatif.captures WHERE name = '{capture.name}'").fetchone()

    def route(self, what_if):
        """The terms of the level that serves the scenario, and how they are read."""
        level, way, *_ = (line for (line,) in self.run(f"EXPLAIN {what_if}"))
        return int(re.search(r"(\d+) terms?", level)[1]), way.strip()


class Node(Service):
    def __init__(self, binary, imports, core=None):
        super().__init__(binary, imports)
        self.pin = [] if core is None else ["taskset", "-c", str(core)]

    def start(self):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        command = [*self.pin, self.binary, "node", "--data", self.data.name, "--sql", address, *self.flags]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.connect(address)

    def stop(self):
        self.process.kill()
        self.process.wait()

    def cost(self, sql):
        """The milliseconds and peak MiB of heap of one statement, on a node that has just been restarted."""
        self.stop()
        self.start()
        with heap_mib([self.process.pid]) as samples:
            took_ms = timed_ms(lambda: self.run(sql))
        return took_ms, max(samples)


class Cluster(Service):
    """A node on each of the cores."""

    def __init__(self, binary, cores, port):
        super().__init__(binary)
        self.cores, self.port = cores, port

    def start(self):
        # The nodes size their pools by the cores that they start with, so all start on one and are then moved.
        up = ["cluster", "up", "--nodes", len(self.cores), "--data", self.data.name, "--port", self.port]
        quietly("taskset", "-c", self.cores[0], self.binary, *up)
        nodes = json.loads(Path(self.data.name, "cluster.json").read_text())["nodes"]
        self.pids, self.addresses = [node["pid"] for node in nodes], [node["sql"] for node in nodes]
        for leader, core in zip(self.pids, self.cores):
            # A node's process group holds its voter too.
            for pid in subprocess.check_output(["pgrep", "--pgroup", str(leader)], text=True).split():
                for thread in os.listdir(f"/proc/{pid}/task"):
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread), {core})
        self.connect(self.addresses[-1])

    def stop(self):
        self.connection.close()
        quietly(self.binary, "cluster", "down", "--data", self.data.name)


def quietly(*command):
    subprocess.run([str(part) for part in command], check=True, stdout=subprocess.DEVNULL)
