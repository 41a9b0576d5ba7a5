"""What a voter's log names is deleted, if it was written while only its Raft port was open.

Promise (docs/recovery.md): `cluster recover` "gives up no more than it says".
What happens: one node hangs, and its voter can be asked by nobody, but goes on logging. `t` is loaded. Then that machine is cut off altogether, and the others
truncate `t`. After a recovery from that voter and `--give-up` of the others, `t` is back, and its files are on no disk.
Cause: journal/bugs/voters_log_that_nobody_can_ask_names_deleted_files.md
Control: a table that was loaded before, and is truncated with `t`. Needs nft.
The command must refuse, and name `t` alone. Then the others are kept, or with the argument `insist`, that voter's side all the same.
"""
import glob
import os
import re
import signal
import subprocess
import sys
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
    ended = subprocess.run([lab.WHATIF, "cluster", "recover", "--via", c.peer(via), "--credentials", f"{c.dir}/credentials", *flags], timeout=200, stderr=subprocess.PIPE, text=True)
    print(ended.stderr, end="")
    return ended


def ask(node, text):
    end = time.time() + 60
    while str(got := c.sql(node, text))[6:11] in ("WI002", "53000", "conne") and time.time() < end: time.sleep(0.5)
    return got


def must(node, text):
    assert not lab.failed(got := ask(node, text)), got
    return got


def load(table): must(0, f"CREATE TABLE {table} DISTRIBUTED BY (id) AS SELECT generate_series(1, 9000) id, 0 v")
def files(): return {os.path.basename(path) for i in MANY for path in glob.glob(c.data(i) + "/store/**", recursive=True) if os.path.isfile(path)}


def give_the_many_up():
    """The operator recovers through V, the sides meet, and V's is to be kept."""
    assert recover(V).returncode == 0
    cut([], [])
    end = time.time() + 90
    while not all("different sides" in c.log(i, 1000) for i in (V, 0)):
        assert time.time() < end, "the sides do not meet"
        time.sleep(0.5)
    time.sleep(5)
    return recover(V, "--give-up", c.peer(0))


V, MANY = 4, [0, 1, 2, 3]
with Nodes(n=5, flags=["--memory-mib", "512"]) as c:
    load("control")
    assert c.whole() is not None
    commands = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    raft = (int(re.search(r"listen-peer-urls[= ]\S+:(\d+)", commands)[1]) - c.port - 30) % 3
    os.kill(c.procs[V].pid, signal.SIGSTOP), cut([V], MANY, {0, 1, 2} - {raft}), time.sleep(14)
    load("t"), time.sleep(3)
    cut([V], MANY), os.kill(c.procs[V].pid, signal.SIGCONT)
    before = files()
    must(0, "TRUNCATE t"), must(0, "TRUNCATE control"), time.sleep(25)
    print(len(before - files()), "of", len(before), "files were deleted while the voter was silent")
    ended, rows = give_the_many_up(), "SELECT count(*), coalesce(sum(v + id - id), 0) FROM "
    kept, expected = V, [(9000, 0)]
    if ended.returncode != 0:
        assert re.findall(r"^  (.+)", ended.stderr, re.M) == ["t"] and "no side was given up" in ended.stderr
        if "insist" in sys.argv:
            assert recover(V, "--give-up", c.peer(0), "--even-if-unreadable").returncode == 0
            must(V, "DROP TABLE t"), load("t")
        else:
            assert recover(0, "--give-up", c.peer(V)).returncode == 0
            kept, expected = 0, [(0, 0)]
    assert must(kept, rows + "control") == expected, "the control fails"
    got = c.sql(kept, rows + "t")
lab.verdict(got != expected, f"the table gives {got}")
