"""Starting and stopping whatif: a lone node, or a cluster on this machine."""

import json
import re
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import psycopg

START_TIMEOUT_S = 60
MEMORY_SAMPLE_S = 0.005


def timed_ms(action):
    started = time.perf_counter()
    action()
    return (time.perf_counter() - started) * 1e3


class Service:
    """Keeps its state in a temporary folder, and may load Parquet files from `imports`."""

    def __init__(self, binary, imports):
        self.binary, self.flags = binary, ["--import-folder", imports]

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
        samples_kib, done = [], threading.Event()

        def sample():
            while not samples_kib or not done.wait(MEMORY_SAMPLE_S):
                status = Path(f"/proc/{self.process.pid}/status").read_text()
                samples_kib.append(int(re.search(r"RssAnon:\s+(\d+)", status)[1]))

        sampler = threading.Thread(target=sample)
        sampler.start()
        try:
            took_ms = timed_ms(lambda: self.run(sql))
        finally:
            done.set()
            sampler.join()
        return took_ms, max(samples_kib) / 1024


class Cluster(Service):
    """A node on each of the cores."""

    def __init__(self, binary, imports, cores, port):
        super().__init__(binary, imports)
        self.cores, self.port = cores, port

    def start(self):
        # The nodes size their pools by the cores that they start with, so all start on one and are then moved.
        up = ["cluster", "up", "--nodes", len(self.cores), "--data", self.data.name, "--port", self.port]
        quietly("taskset", "-c", self.cores[0], self.binary, *up, "--", *self.flags)
        nodes = json.loads(Path(self.data.name, "cluster.json").read_text())["nodes"]
        for node, core in zip(nodes, self.cores):
            quietly("taskset", "--all-tasks", "-cp", core, node["pid"])
        self.connect(nodes[0]["sql"])

    def stop(self):
        self.connection.close()
        quietly(self.binary, "cluster", "down", "--data", self.data.name)


def quietly(*command):
    subprocess.run([str(part) for part in command], check=True, stdout=subprocess.DEVNULL)
