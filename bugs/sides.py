"""Five nodes, of which one is cut off and recovered from, so that the catalog has two sides. Needs nft."""
import glob
import os
import subprocess
import time
import lab

V, MANY = 4, [0, 1, 2, 3]


class Sides(lab.Cluster):
    def start(self, *nodes):  # nft knows a node's packets by its group
        for i in nodes: super().start(i, prefix=["setpriv", f"--regid={4000 + i}", "--clear-groups"])

    def cut(self, some, others, ports=(0, 1, 2)):
        """A node has three ports, from its --peer up."""
        pairs = [pair for a in some for b in others for pair in ((a, b), (b, a))]
        rules = "".join(f"meta skgid {4000 + i} tcp dport {int(self.peer(j).split(':')[1]) + port} reject with tcp reset; " for i, j in pairs for port in ports)
        subprocess.run(["nft", f"flush ruleset; table ip cut {{ chain leaving {{ type filter hook output priority 0; {rules} }}; }}"], check=True)

    def recover(self, via, *flags):
        print("recover", *flags)
        command = [lab.WHATIF, "cluster", "recover", "--via", self.peer(via), "--credentials", f"{self.dir}/credentials", *flags]
        ended = subprocess.run(command, timeout=200, stderr=subprocess.PIPE, text=True)
        print(ended.stderr, end="")
        return ended

    def must(self, node, text):
        end = time.time() + 60
        while str(got := self.sql(node, text))[6:11] in ("WI002", "53000", "conne") and time.time() < end: time.sleep(0.5)
        assert not lab.failed(got), got
        return got

    def load(self, table): self.must(0, f"CREATE TABLE {table} DISTRIBUTED BY (id) AS SELECT generate_series(1, 9000) id, 0 v")

    def files(self):
        return {os.path.basename(path) for i in MANY for path in glob.glob(self.data(i) + "/store/**", recursive=True) if os.path.isfile(path)}

    def give_the_many_up(self):
        """The operator recovers through V, the sides meet, and V's is to be kept."""
        assert self.recover(V).returncode == 0
        self.cut([], [])
        end = time.time() + 90
        while not all("different sides" in self.log(i, 1000) for i in (V, 0)):
            assert time.time() < end, "the sides do not meet"
            time.sleep(0.5)
        time.sleep(5)
        return self.recover(V, "--give-up", self.peer(0))
