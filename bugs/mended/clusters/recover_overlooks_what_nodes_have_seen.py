"""`whatif cluster recover` says that no node knows of a lost change, though two have noted one.

Promise (docs/operating.md): "The command gives up no more than it says".

Cause: it went only by the marks in the voters' folders, and not by the nodes' `seen`.
"""
from lab import *

with Cluster(n=3) as c:
    must(c.connect(), "CREATE TABLE t AS SELECT 1 AS a"), c.whole()
    c.kill(0, 1, 2, sig=signal.SIGTERM), c.back_up(0, ".backup")
    c.cold_start(0, 1, 2), c.wait(0, 1, 2), c.whole()
    def seen(): return open(c.data(1) + "/seen", "rb").read()
    time.sleep(3)
    before, end = seen(), time.time() + 60
    must(c.connect(), "CREATE TABLE later AS SELECT 2 AS a")
    while seen() == before:
        assert time.time() < end, "the node has noted nothing"
        time.sleep(0.1)
    time.sleep(3)
    c.kill(0, 1, 2)
    for i in 1, 2: shutil.rmtree(c.data(i) + "/voter")
    c.wipe(0), os.rename(c.data(0) + ".backup", c.data(0))
    c.start(0, 1, 2), time.sleep(3)
    recover = [WHATIF, "cluster", "recover", "--via", c.peer(1), "--credentials", c.dir + "/credentials"]
    said = subprocess.run(recover, capture_output=True, text=True)
    assert c.wait(0, 1, 2) and "42P01" in c.sql(1, "TABLE later"), said
verdict("LACKS" not in said.stdout, said.stdout)
