"""`cluster recover --give-up` can leave a table from before the cut unreadable.

Promise: docs/recovery.md: the command "gives up no more than it says".
What happens: half of a cut cluster is recovered, and told that some of a table's files are on the other half. That half
truncates the table, and deletes the old files. When the two meet, the operator gives its changes up. The table then is as
before that, and its files are gone. The command says so only afterwards.
Cause: the side that was never recovered cannot know of the other, and so collects as usual.
Control: a second table, which nobody truncates. Needs nft.
"""
import subprocess
import time
import lab


class Nodes(lab.Cluster):
    def start(self, *nodes):  # nft knows a node's packets by its group
        for i in nodes: super().start(i, prefix=["setpriv", f"--regid={4000 + i}", "--clear-groups"])


def cut(some, others):
    ports = lambda i: "{}-{}".format(port := int(c.peer(i).split(":")[1]), port + 2)
    pairs = [pair for a in some for b in others for pair in ((a, b), (b, a))]
    rules = "".join(f"meta skgid {4000 + i} tcp dport {ports(j)} reject with tcp reset; " for i, j in pairs)
    chain = f"chain leaving {{ type filter hook output priority 0; {rules} }}"
    subprocess.run(["nft", f"flush ruleset; table ip cut {{ {chain}; }}"], check=True)


def recover(via, *flags):
    command = [lab.WHATIF, "cluster", "recover", "--via", c.peer(via), "--credentials", f"{c.dir}/credentials"]
    subprocess.run([*command, *flags], timeout=200, check=True)


def must(node, text):
    end = time.time() + 120
    while str(got := c.sql(node, f"SET unreachable_timeout = '60s'; {text}"))[6:11] in ("WI002", "53000"):
        assert time.time() < end, got
        time.sleep(0.5)
    # Beside the other side's silent nodes, a purge cannot be done.
    assert str(got).startswith("ERROR WI004") if text.startswith("PURGE") else not lab.failed(got), got
    return got


with Nodes(n=8, flags=["--memory-mib", "512", "--shards", "64"]) as c:
    for table in "t", "control": must(0, f"CREATE TABLE {table} DISTRIBUTED BY (id) AS SELECT generate_series(1, 9000) id, 0 v")
    assert c.whole() is not None
    voters, rest = [[i for i in range(c.n) if c.votes(i) == votes] for votes in (True, False)]
    given_up, kept = voters[:3] + rest[:1], voters[3:] + rest[1:]
    cut(given_up, kept), time.sleep(3), recover(kept[0])
    must(kept[0], "CREATE TABLE ours (id int)"), must(given_up[0], "TRUNCATE t")
    for text in globals().get("AFTERWARDS", []): must(given_up[0], text)
    time.sleep(30)
    cut([], [])
    end = time.time() + 90
    while not all("different sides" in c.log(i, 1000) for i in (kept[0], given_up[0])):
        assert time.time() < end, "the sides do not meet"
        time.sleep(0.5)
    time.sleep(15), recover(kept[0], "--give-up", c.peer(given_up[0]))
    assert must(kept[0], "SELECT sum(v + id - id) FROM control") == [(0,)], "the control fails"
    got = c.sql(kept[0], "SELECT sum(v + id - id) FROM t")
lab.verdict(got != [(0,)], f"the table gives {got}")
