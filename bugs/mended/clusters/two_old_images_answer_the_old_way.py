'''On five nodes, two old images of disks and a laggard answer without an acknowledged load while the other two are away.

Promise (docs/promises.md): "A node with an old or empty disk catches up before it votes or answers."

Cause: crates/cluster/src/etcd/resume.rs knew an old disk by its folder's time of birth, or by a log far behind the best.
An image shows neither, and the three look just as they would after a power cut that the other two did not survive.
'''
import signal, subprocess, time
from lab import Cluster, failed, verdict

COUNT = "SET unreachable_timeout = '2s'; SELECT count(*) FROM payments"

with Cluster(n=5, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    assert not failed(c.sql(0, "CREATE TABLE payments (n int); INSERT INTO payments VALUES (0)"))
    c.whole(), c.kill(4), c.kill(0, 1, sig=signal.SIGSTOP)
    for i in 0, 1: c.back_up(i, ".old")
    c.kill(0, 1, sig=signal.SIGCONT)
    end = time.time() + 30
    while failed(c.sql(2, COUNT)) and time.time() < end: time.sleep(0.3)
    assert not failed(outcome := c.sql(2, "SET unreachable_timeout = '30s'; INSERT INTO payments SELECT generate_series(1, 1000)")), outcome
    c.kill(0, 1, 2, 3)
    # The folders stay, as they do on an image of a device.
    for i in 0, 1: subprocess.run(f"find {c.data(i)} -type f -delete && cp -a {c.data(i)}.old/. {c.data(i)}", shell=True, check=True)
    c.start(0, 1, 4)
    end = time.time() + 50
    while failed(got := c.sql(4, COUNT)) and time.time() < end: time.sleep(0.5)
    print(f"we give {got}\nright   [(1001,)], or a refusal")
    if failed(got):
        assert "whatif cluster recover --via" in c.log(4, 1000)
        c.start(2, 3)
        assert c.wait(*range(5)) and c.sql(4, "SELECT count(*) FROM payments") == [(1001,)], "the other voters do not help"
    verdict(got == [(1,)], "three voters answer without an acknowledged load")
