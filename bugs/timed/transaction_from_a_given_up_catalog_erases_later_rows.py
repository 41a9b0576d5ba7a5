"""A transaction that stays open across `cluster recover --give-up` erases acknowledged rows of the side that was kept.

Promise: docs/recovery.md: the command "gives up no more than it says". README: an acknowledged write is saved.
docs/sql.md, Transactions: an UPDATE keeps what others have appended since its snapshot, or gets 40001.
What happens: a client on the side that is given up has sent BEGIN and a SELECT, as any driver without autocommit
does. After the recovery it sends an UPDATE of all rows, and COMMIT. Both succeed. The table is then the other side's:
the kept side's row is gone, so is a row that was acknowledged AFTER the recovery, and the given-up rows are back.
Cause: nothing ends a transaction whose snapshot is of another history. One that has not written yet has no record in
the catalog to lose. `Merge::merge_table` (crates/tables/src/commit.rs) and `Entry::appended_since`
(crates/tables/src/version.rs) take the table's id and version numbers for proof that the snapshot's version is an
ancestor of today's, and so find that the others have appended nothing.
Control: the same statements on a second table, in a transaction that begins after the recovery. Needs nft.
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
    assert not lab.failed(got), got
    return got


def insert(node, id): must(node, f"INSERT INTO t VALUES ({id}, 0); INSERT INTO control VALUES ({id}, 0)")
def ids(table): return [id for id, in must(kept[0], f"SELECT id FROM {table} ORDER BY 1")]


with Nodes(n=10, flags=["--memory-mib", "512", "--shards", "8"]) as c:
    for table in "t", "control": must(0, f"CREATE TABLE {table} (id int, v int) DISTRIBUTED REPLICATED")
    insert(0, 1)
    assert c.whole() is not None
    voters, rest = [[i for i in range(c.n) if c.votes(i) == votes] for votes in (True, False)]
    given_up, kept = voters[:3] + rest[:2], voters[3:] + rest[2:]
    cut(given_up, kept), time.sleep(3), recover(kept[0])
    insert(kept[0], 100)
    # The side that is given up is the busier one.
    must(given_up[0], "CREATE TABLE busy (id int)")
    for n in range(100): must(given_up[0], f"INSERT INTO busy VALUES ({n})")
    for id in 200, 201, 202: insert(given_up[0], id)
    early = c.connect(given_up[1])
    lab.must(early, "BEGIN; SELECT count(*) FROM t")

    cut([], [])
    end = time.time() + 90
    while not all("different sides" in c.log(i, 1000) for i in (kept[0], given_up[0])):
        assert time.time() < end, "the sides do not meet"
        time.sleep(0.5)
    time.sleep(15), recover(kept[0], "--give-up", c.peer(given_up[0]))

    assert must(given_up[1], "SELECT id FROM control ORDER BY 1") == [(1,), (100,)]
    late = c.connect(given_up[1])
    lab.must(late, "BEGIN; SELECT count(*) FROM control")
    insert(kept[0], 300)
    assert ids("t") == ids("control") == [1, 100, 300]
    lab.must(late, "UPDATE control SET v = v + 1; COMMIT")
    assert ids("control") == [1, 100, 300], "the control fails"
    print("the early transaction:", lab.run(early, "UPDATE t SET v = v + 1"), lab.run(early, "COMMIT"))
    print(f"we give {ids('t')}\nright   [1, 100, 300]")
    lab.verdict(ids("t") != [1, 100, 300], "an UPDATE erases acknowledged rows, and brings back others")
