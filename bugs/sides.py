"""Five nodes, of which one is cut off and recovered from, so that the catalog has two sides. Needs nft."""
import glob
import os
import subprocess
import time
from collections.abc import Iterable
from typing import Any

import lab

V, MANY = 4, [0, 1, 2, 3]


class Sides(lab.Cluster):
    def start(self, *nodes: int, extra: Iterable[str] = (), prefix: Iterable[str] = ()) -> None:  # nft knows a node's packets by its group
        for i in nodes: super().start(i, extra=extra, prefix=[*prefix, "setpriv", f"--regid={4000 + i}", "--clear-groups"])

    def cut(self, some: list[int], others: list[int], ports: tuple[int, ...] = (0, 1, 2)) -> None:
        """A node has three ports, from its --peer up."""
        pairs = [pair for a in some for b in others for pair in ((a, b), (b, a))]
        rules = "".join(f"meta skgid {4000 + i} tcp dport {int(self.peer(j).split(':')[1]) + port} reject with tcp reset; " for i, j in pairs for port in ports)
        subprocess.run(["nft", f"flush ruleset; table ip cut {{ chain leaving {{ type filter hook output priority 0; {rules} }}; }}"], check=True)

    def recover(self, via: int, *flags: str) -> subprocess.CompletedProcess[str]:
        print("recover", *flags)
        command = [lab.WHATIF, "cluster", "recover", "--via", self.peer(via), "--credentials", f"{self.dir}/credentials", *flags]
        ended = subprocess.run(command, timeout=200, stderr=subprocess.PIPE, text=True)
        print(ended.stderr, end="")
        return ended

    def must(self, node: int, text: str) -> Any:
        end = time.time() + 60
        while str(got := self.sql(node, text))[6:11] in ("WI002", "53000", "conne") and time.time() < end: time.sleep(0.5)
        assert not lab.failed(got), got
        return got

    def load(self, table: str) -> None: self.must(0, f"CREATE TABLE {table} DISTRIBUTED BY (id) AS SELECT generate_series(1, 9000) id, 0 v")

    def files(self) -> set[str]:
        return {os.path.basename(path) for i in MANY for path in glob.glob(self.data(i) + "/store/**", recursive=True) if os.path.isfile(path)}

    def give_the_many_up(self) -> subprocess.CompletedProcess[str]:
        """The operator recovers through V, the sides meet, and V's is to be kept."""
        assert self.recover(V).returncode == 0
        self.cut([], [])
        end = time.time() + 90
        while not all("different sides" in self.log(i, 1000) for i in (V, 0)):
            assert time.time() < end, "the sides do not meet"
            time.sleep(0.5)
        time.sleep(5)
        return self.recover(V, "--give-up", self.peer(0))
