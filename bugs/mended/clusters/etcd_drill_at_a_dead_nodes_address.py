"""With --etcd, a restore that is tried out on an etcd of its own, at the address of a dead node, makes the original answer with its rows.

Promise: answers are those of the committed tables.

Cause: a notice was taken from any address in the map, and a dead node stays there until it is retired.
"""
from lab import *

PORT, LIVING, DEAD = 15432, range(3), 3


class OnEtcd(Cluster):
    def url(self): return f"http://127.0.0.1:{self.port + 98}"

    def run_etcd(self):
        self.etcd = subprocess.Popen(["etcd", "--data-dir", self.dir + "/etcd", "--listen-client-urls", self.url(), "--advertise-client-urls", self.url(),
                                      "--listen-peer-urls", f"http://127.0.0.1:{self.port + 99}"], stderr=subprocess.DEVNULL)

    def start(self, i, peer=None):
        log = open(self.data(i) + ".log", "a")
        command = [WHATIF, "node", "--data", self.data(i), "--sql", f"127.0.0.1:{self.port + i}", "--peer", peer or self.peer(i), "--nodes", "4",
                   "--credentials", c.dir + "/credentials", "--etcd", self.url(), "--unreachable-timeout-s", "5"]
        self.procs[i] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def end(self):
        self.__exit__()
        if hasattr(self, "etcd"): self.etcd.kill(), self.etcd.wait()


c, drill, wrong = OnEtcd("original", 4, PORT), OnEtcd("drill", 4, PORT + 100), []
try:
    c.run_etcd(), [c.start(i) for i in range(4)]
    assert c.wait(*range(4))
    must(c.connect(), "CREATE TABLE t (k integer) DISTRIBUTED REPLICATED; INSERT INTO t SELECT generate_series(1, 1000)"), c.whole()
    c.kill(DEAD, sig=signal.SIGTERM), time.sleep(8), c.whole()
    c.etcd.send_signal(signal.SIGSTOP), shutil.copytree(c.dir + "/etcd", drill.dir + "/etcd"), c.etcd.send_signal(signal.SIGCONT)
    drill.run_etcd()
    drill.start(0, c.peer(DEAD)), drill.start(1), drill.start(2)
    assert drill.wait(0, 1, 2, within=40), drill.log(0)
    trial, readers, end = drill.connect(), [c.connect(i) for i in LIVING], time.time() + 15
    while time.time() < end and not wrong:
        said = run(trial, "UPDATE t SET k = k + 1")
        answers = [run(reader, "SELECT sum(k) FROM t") for reader in readers]
        if answers != [[(500500,)]] * 3: wrong.append(answers), print(said, "in the drill; the original answers", answers)
    drill.end(), time.sleep(3)
    print("afterwards:", said, wrote := c.sql(0, "SET statement_timeout = '10s'; INSERT INTO t VALUES (0)"))
finally: drill.end(), c.end()
verdict(wrong or failed(wrote), "the original answers otherwise because of the drill")
