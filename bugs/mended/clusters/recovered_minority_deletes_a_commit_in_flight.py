"""A recovery through a cut-off minority deletes files that the majority names. The table is lost though the majority is kept.

Promise (docs/recovery.md): `cluster recover` "gives up no more than it says"; until each lost node is back or retired, "the files of
changes that were given up" keep their space. Acknowledged loads are saved.
What happens: a cut takes the Raft links a moment before the others. In between, a COMMIT is proposed in three logs, and its files have
all their copies of some shards on the minority. That is recovered, takes the write for interrupted, and deletes its files while three
voters are silent. The majority fills a seat and enacts the proposal (the client gets 40003, or is still waiting). The operator then keeps
the majority. `t` cannot be read, nor its 9,000 rows that were acknowledged long before, and the command says to drop it.
Cause: journal/bugs/recovered_minority_deletes_a_commit_in_flight.md
Control: a second table, without a write under way. Needs nft.
"""
import glob
import os
import re
import subprocess
import threading
import time
import lab


class Nodes(lab.Cluster):
    def start(self, *nodes):  # nft knows a node's packets by its group
        for i in nodes: super().start(i, prefix=["setpriv", f"--regid={4000 + i}", "--clear-groups"])


def cut(some, others, ports=(0, 1, 2)):
    """A node has three ports, from its --peer up."""
    pairs = [pair for a in some for b in others for pair in ((a, b), (b, a))]
    rules = "".join(f"meta skgid {4000 + i} tcp dport {int(c.peer(j).split(':')[1]) + port} reject with tcp reset; " for i, j in pairs for port in ports)
    subprocess.run(["nft", f"flush ruleset; table ip cut {{ chain leaving {{ type filter hook output priority 0; {rules} }}; }}"], check=True)


def recover(via, *flags):
    print("recover", *flags)
    return subprocess.run([lab.WHATIF, "cluster", "recover", "--via", c.peer(via), "--credentials", f"{c.dir}/credentials", *flags], timeout=200).returncode


def ask(node, text):
    end = time.time() + 60
    while str(got := c.sql(node, text))[6:11] in ("WI002", "53000", "conne") and time.time() < end: time.sleep(0.5)
    return got


def must(node, text):
    assert not lab.failed(got := ask(node, text)), got
    return got


def files(nodes): return {os.path.basename(path) for i in nodes for path in glob.glob(c.data(i) + "/store/**", recursive=True) if os.path.isfile(path)}


with Nodes(n=8, flags=["--memory-mib", "512", "--shards", "64"]) as c:
    for table in "t", "control": must(0, f"CREATE TABLE {table} DISTRIBUTED BY (id) AS SELECT generate_series(1, 9000) id, 0 v")
    assert c.whole() is not None
    voters, rest = [[i for i in range(c.n) if c.votes(i) == votes] for votes in (True, False)]
    many, few = voters[:3] + rest[:1], voters[3:] + rest[1:]
    commands = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    raft = (int(re.search(r"listen-peer-urls[= ]\S+:(\d+)", commands)[1]) - c.port - 30) % 3
    writer = c.connect(many[0])
    lab.must(writer, "SET unreachable_timeout = '60s'; BEGIN; INSERT INTO t SELECT generate_series(1, 90000), 1")
    time.sleep(2), cut(voters[3:] + rest, voters[:3], [raft])
    threading.Thread(target=lambda: print("COMMIT gives", lab.run(writer, "COMMIT")), daemon=True).start()
    time.sleep(3), cut(few, many)
    before = files(few)
    time.sleep(3), recover(few[0]), time.sleep(30)
    print("the few have deleted", len(before - files(few)), "files while three voters are silent")
    must(many[0], "CREATE TABLE ours (id int)")
    cut([], [])
    end = time.time() + 90
    while not all("different sides" in c.log(i, 1000) for i in (few[0], many[0])):
        assert time.time() < end, "the sides do not meet"
        time.sleep(0.5)
    time.sleep(5)
    assert recover(many[0], "--give-up", c.peer(few[0])) == 0
    assert must(many[0], "SELECT count(*), sum(id - id) FROM control WHERE v = 0") == [(9000, 0)], "the control fails"
    got = c.sql(many[0], "SELECT sum(1 - v + id - id) FROM t")
lab.verdict(got != [(9000,)], f"the table gives {got}")
