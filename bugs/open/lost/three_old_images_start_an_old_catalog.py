"""Three voters of five on old images of their disks start an old catalog, and answer without an acknowledged load.

Promise: docs/promises.md: "A node with an old or empty disk catches up before it votes or answers." docs/recovery.md: if "three have
come back on old disks, the catalog stays down until you recover it". README.md admits the exception.
What happens: images are taken of a cluster of three, which then grows to five and takes a load. After a power cut the three come back
on the images while the other two are still off. They answer without the load, and acknowledge writes.
Cause: probably crates/cluster/src/voters/resume.rs: all the voters that the images know are there, which it takes for proof.
"""
import signal
import subprocess
import time
import lab

COUNT = "SET unreachable_timeout = '2s'; SELECT count(*) FROM payments"


def after_a_power_cut(old):
    with lab.Cluster(n=3, flags=["--memory-mib", "512"]) as c:
        assert c.whole() is not None
        lab.must(c.connect(), "CREATE TABLE payments (n int); INSERT INTO payments VALUES (0)")
        c.kill(0, 1, 2, sig=signal.SIGSTOP)
        for i in range(3): c.back_up(i, ".old")
        c.kill(0, 1, 2, sig=signal.SIGCONT), c.start(3, 4)
        assert c.wait(3, 4)
        end = time.time() + 60
        while not (c.votes(3) and c.votes(4)) and time.time() < end: time.sleep(0.3)
        time.sleep(5), c.whole()
        lab.must(c.connect(), "INSERT INTO payments SELECT generate_series(1, 1000)")
        c.kill(*range(5))
        # The folders stay, as they do on an image of a device.
        for i in old: subprocess.run(f"find {c.data(i)} -type f -delete && cp -a {c.data(i)}.old/. {c.data(i)}", shell=True, check=True)
        c.start(0, 1, 2)
        end = time.time() + 25
        while lab.failed(got := c.sql(0, COUNT)) and time.time() < end: time.sleep(0.5)
        print(f"{len(old)} old images: we give {got}; right is [(1001,)], or a refusal")
        if got == [(1,)]: print("and a write gets", c.sql(0, "INSERT INTO payments VALUES (-1)"))
        return lab.failed(got) or got == [(1001,)]


assert after_a_power_cut(old=[]), "the control fails"
lab.verdict(not after_a_power_cut(old=[0, 1, 2]), "three voters answer without an acknowledged load")
