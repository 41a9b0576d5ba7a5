"""The nodes' processes, and what can be found out about them from outside."""

import copy
import glob
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import closing, contextmanager, suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from ..session import VOTERS, ask
from .disk import Disk, run
from .network import FIRST_GROUP, Network
from .own_etcd import URL, OwnEtcd

PORT = 24_000
# Gives tables and captures of a few files the lists that large ones have.
LISTS = "listing::loose_files_max=return(2)"


class Node:
    def __init__(self, index, listing, disk, logs):
        self.index, self.disk, self.group = index, disk, FIRST_GROUP + index
        self.address, self._command = listing["sql"], listing["command"]
        self.peer, self.peer_port = listing["peer"], int(listing["peer"].rsplit(":", 1)[1])
        self._log, self._process = logs / f"node-{index}.log", None
        self._clock = disk.folder.with_suffix(".clock")
        self.set_clock(0)
        self.usual_cores, self.usual_failpoints, self.usual_flags = (), "", []
        self.zone: str | None = None

    def start(self, failpoints="", cores=(), flags=(), environment=None):
        cores = cores or self.usual_cores
        confinement = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        environment = {
            **os.environ,
            "FAILPOINTS": ";".join(filter(None, [self.usual_failpoints, failpoints])),
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": str(self._clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
            **(environment or {}),
        }
        with self._log.open("ab") as log:
            self._log_start = log.tell()
            self._process = subprocess.Popen(
                [*confinement, *self._command, *["--zone", self.zone] * bool(self.zone), *self.usual_flags, *flags],
                env=environment,
                stdout=log,
                stderr=log,
                group=self.group,
                start_new_session=True,
            )

    @contextmanager
    def configured(self, **flags):
        """Other values for flags of its command, whenever it is started. None leaves one out."""
        usual, self._command = self._command, list(self._command)
        for flag, value in flags.items():
            at = [*self._command, f"--{flag}"].index(f"--{flag}")
            self._command[at : at + 2] = [] if value is None else [f"--{flag}", value]
        yield
        self._command = usual

    @contextmanager
    def twin(self, folder, cloned):
        """A second node with this one's command, on an empty folder or on a snapshot of its disk."""
        folder.mkdir()
        if cloned:
            with self.disk.stalled():
                run("cp", "--archive", "--sparse=always", f"{self.disk.folder}/.", folder)
        twin = copy.copy(self)
        twin._log = self._log.with_stem(f"{self._log.stem}-twin")
        with twin.configured(data=str(folder)):
            yield twin
        shutil.rmtree(folder)

    def has_logged(self, words: str) -> bool:
        """Since its last start."""
        with self._log.open("rb") as log:
            log.seek(self._log_start)
            return words.encode() in log.read()

    def install(self, binary):
        """The program that it runs from its next start."""
        self._command[0] = str(binary)

    @property
    def pid(self) -> int:
        return self._process.pid

    @property
    def running(self):
        return self.exit_status is None

    @property
    def exit_status(self):
        return self._process.poll()

    def signal(self, number):
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)

    def terminate(self):
        self._process.terminate()

    def signal_alone(self, number):
        """Signals the node, and spares its voter."""
        self._process.send_signal(number)

    def signal_voter(self, number):
        """Signals what the node has started, and spares the node itself."""
        for children in Path(f"/proc/{self._process.pid}/task").glob("*/children"):
            with suppress(FileNotFoundError, ProcessLookupError):
                for child in children.read_text().split():
                    os.kill(int(child), number)

    def kill(self):
        """Returns when the whole process group is gone, and has let go of the disk."""
        self.signal(signal.SIGKILL)
        self._process.wait()
        with suppress(ProcessLookupError):
            while True:
                os.killpg(self._process.pid, signal.SIGKILL)
                time.sleep(0.01)

    def resident_mib(self):
        """Without the program's own pages."""
        with suppress(OSError, TypeError):
            status = Path(f"/proc/{self._process.pid}/status").read_text()
            return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) // 1024
        return 0

    def runnable_threads(self):
        threads = set()
        for stat in Path(f"/proc/{self._process.pid}/task").glob("*/stat"):
            with suppress(OSError):
                thread, state = stat.read_text().rsplit(") ", 1)
                if state.startswith("R"):
                    threads.add(thread + ")")
        return threads

    def set_clock(self, offset_s):
        draft = self._clock.with_suffix(".draft")
        draft.write_text(f"{offset_s:+d}\n")
        draft.replace(self._clock)

    def votes(self) -> bool:
        return "\netcd_server_is_learner 0" in self.voter_metrics()

    def vote_on_disk(self) -> bytes | None:
        """Differs for each time that it is made a voter: the data of its log's second record, with etcd's id."""
        for path in self.disk.folder.glob("voter/etcd/member/wal/*.wal"):
            with path.open("rb") as log:
                if found := re.search(rb"\x1a.(\x08[\x80-\xff]*.)\x10", log.read(64), re.DOTALL):
                    return found[1]
        return None

    def voter_metrics(self):
        """etcd's own page of metrics, asked for with the voter's credentials. Empty if none."""
        folder = self.disk.folder / "voter"
        try:
            tls = ssl.create_default_context(cafile=folder / "ca.pem")
            tls.load_cert_chain(folder / "voter.pem", folder / "voter.key")
            host = self.peer.rsplit(":", 1)[0]
            etcd = HTTPSConnection(host, self.peer_port + 1, timeout=2, context=tls)
            with closing(etcd):
                etcd.request("GET", "/metrics")
                return etcd.getresponse().read().decode()
        except (OSError, HTTPException):
            return ""


class Cluster:
    def __init__(
        self, binary, size, scratch, logs, own_etcd=False, node_cores=0, by_name=False, zones=False, lists=False
    ):
        self.network, self.has_lists = Network(), lists
        data = scratch / "cluster"
        self.scratch = scratch
        self._binary, self._credentials = binary, data / "credentials"
        disks = [Disk(data / f"node-{n}", scratch / f"disk-{n}.image") for n in range(size)]
        self.import_folder = scratch / "imports"
        self.import_folder.mkdir()
        self.own_etcd = OwnEtcd(scratch, logs) if own_etcd else None
        if own_etcd or by_name:
            listings = self._list(disks, "localhost" if by_name else "127.0.0.1")
        else:
            listings = self._found(size, data)
        self.nodes = [Node(n, listings[n], disks[n], logs) for n in range(size)]
        self.network.attach(self.nodes)
        cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
        for node in self.nodes:
            node.usual_cores = list(itertools.islice(cores, node_cores))
            node.usual_failpoints = LISTS * lists
            node.zone = f"zone-{node.index % 3}" if zones else None
            node.disk.back_up()
            self.prepare(node)
            node.start()

    def prepare(self, node: Node) -> None:
        """For a recorder that wants more of its nodes, before their first start."""

    def _found(self, size, data):
        flags = ["--port", PORT, "--", "--import-folder", self.import_folder]
        run(self._binary, "cluster", "up", "--nodes", size, "--data", data, *flags)
        listings = json.loads((data / "cluster.json").read_text())["nodes"]
        # Nodes have to be our own children, to be given their groups and clocks.
        run(self._binary, "cluster", "down", "--data", data)
        return listings

    def _list(self, disks, host):
        """The nodes of a cluster that `whatif cluster up` cannot make."""
        peers = [f"{host}:{PORT + len(disks) + 3 * n}" for n in range(len(disks))]
        if self.own_etcd:
            self.own_etcd.start(self.own_etcd.folder)
        run(self._binary, "cluster", "credentials", self._credentials)
        shared = ["--etcd", URL] if self.own_etcd else ["--seeds", ",".join(peers[:VOTERS])]
        shared += ["--nodes", len(disks), "--credentials", self._credentials]
        shared += ["--import-folder", self.import_folder]
        listings = []
        for n, (disk, peer) in enumerate(zip(disks, peers)):
            sql = f"127.0.0.1:{PORT + n}"
            own = [self._binary, "node", "--data", disk.folder, "--sql", sql, "--peer", peer]
            listings.append({"sql": sql, "peer": peer, "command": list(map(str, own + shared))})
        return listings

    def shims(self, **variables):
        """The environment in which a node has `shims.c` in place of libfaketime."""
        library = self.scratch / "shims.so"
        if not library.exists():
            run("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("shims.c"))
        return {name: str(value) for name, value in {"LD_PRELOAD": library, **variables}.items()}

    def install(self, binary: Path) -> None:
        self._binary = binary
        for node in self.nodes:
            node.install(binary)

    def others(self, *nodes):
        return [node for node in self.nodes if node not in nodes]

    def retire(self, node):
        run(self._binary, "cluster", "retire", node.peer, "--credentials", self._credentials)

    def retire_dead(self, address, via=None):
        flags = ["--via", (via or self.nodes[0]).peer, "--credentials", self._credentials]
        run(self._binary, "cluster", "retire", address, *flags)

    def recover(self, via: Node) -> str:
        flags = ["--via", via.peer, "--credentials", self._credentials]
        return subprocess.check_output([self._binary, "cluster", "recover", *flags], text=True)

    def foreign_folder(self, node):
        """What this node's disk held in an earlier cluster, with the same addresses and credentials."""
        data = self.scratch / "earlier"
        if not data.exists():
            arguments = [self._binary, data, self._credentials, len(self.nodes), PORT]
            run("unshare", "--net", sys.executable, "-m", f"{__package__}.earlier", *arguments)
        return data / f"node-{node.index}"

    @staticmethod
    def copies(nodes):
        """On how many of the nodes' disks each stored file is.

        A file that moves is made before it is removed, so one of two looks sees it.
        """
        first = [node.disk.segments() for node in nodes]
        return Counter(n for node, seen in zip(nodes, first) for n in seen | node.disk.segments())

    def writes_with_lists(self):
        return {name.split("-")[0] for node in self.nodes for name in node.disk.lists()}

    def voters(self):
        """The nodes that run a voter of the catalog, the leader first."""
        metrics = {node: node.voter_metrics() for node in self.nodes}
        voters = [node for node in self.nodes if "\netcd_server_is_learner 0" in metrics[node]]
        return sorted(voters, key=lambda node: "\netcd_server_is_leader 1" not in metrics[node])

    def cells(self):
        """The nodes of each cell, in the order in which they joined. Empty if no node will tell."""
        sql = "SELECT placement_group, sql FROM whatif.nodes ORDER BY id"
        rows = next(filter(None, (ask(node.address, sql) for node in self.nodes)), [])
        by_address, cells = {node.address: node for node in self.nodes}, defaultdict(list)
        for cell, address in rows:
            cells[cell].append(by_address[address])
        return list(cells.values())

    def holders_of_one_shard(self, rng):
        """Three nodes whose disks, and no others, hold a file of the same name."""
        trios = [nodes for nodes in self._holders_of_files() if len(nodes) == 3]
        return rng.sample(rng.choice(trios or [self.nodes]), 3)

    def most_precious_pair(self, rng, among=None):
        """The two nodes that would take the most files with them, or else two holders of one shard.

        With `among`, only the stored files of those names count.
        """
        holders = [set(nodes) for nodes in self._holders_of_files(among) if len(nodes) in (2, 3)]
        pairs = list(itertools.combinations(self.nodes, 2))
        rng.shuffle(pairs)

        def worth(pair):
            return holders.count(set(pair)), any(set(pair) < nodes for nodes in holders)

        return max(pairs, key=worth)

    def _holders_of_files(self, among=None):
        holders = defaultdict(list)
        for node in self.nodes:
            for path in node.disk.files():
                if among is None or os.path.basename(path) in among:
                    holders[os.path.relpath(path, node.disk.folder)].append(node)
        return [nodes for _, nodes in sorted(holders.items())]
