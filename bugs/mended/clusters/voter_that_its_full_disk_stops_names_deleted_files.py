"""What a voter's log names is deleted, if its full disk has stopped it while its node lives.

Promise (docs/recovery.md): `cluster recover` "gives up no more than it says".
What happens: `t` is loaded. One node's disk fills, so its etcd cannot run, and the others truncate `t`. Then that machine is cut off, and gets room again.
The operator recovers from its voter, and asks to give up the others, who have gone on writing.
Cause: journal/bugs/voters_log_that_nobody_can_ask_names_deleted_files.md
Control: a table that is left alone. Needs nft and a loop device.
The command must refuse, and name `t` alone. Then the others are kept.
"""
import contextlib
import os
import re
import subprocess
import threading
import time
import lab
from sides import MANY, V, Sides


def keep_full():
    """Also takes what the node frees, such as its ballast."""
    with open(c.data(V) + "/filler", "wb") as filler:
        while not has_room.wait(0.1):
            for step in 1 << 28, 1 << 24, 1 << 20, 1 << 12:
                with contextlib.suppress(OSError):
                    while True: os.posix_fallocate(filler.fileno(), os.path.getsize(filler.name), step)
    os.remove(filler.name)


has_room = threading.Event()
c = Sides(n=5, flags=["--memory-mib", "512"])
lab.mount_disk(c.data(V))
with c:
    c.load("control"), c.load("t")
    assert c.whole() is not None
    time.sleep(3)
    end, before = time.time() + 60, c.files()
    (filling := threading.Thread(target=keep_full, daemon=True)).start()
    # etcd has a file in hand, so it may go on for hours. But it cannot start again.
    while c.votes(V) or os.path.exists(c.data(V) + "/store/ballast"):
        assert time.time() < end, "the voter goes on"
        processes = subprocess.run(["ps", "-eww", "-o", "pid,args"], capture_output=True, text=True).stdout.splitlines()
        for line in processes:
            if f"{c.data(V)}/voter/etcd" in line: subprocess.run(["kill", "-9", line.split()[0]])
        time.sleep(5)
    c.must(0, "TRUNCATE t")
    while not before - c.files():
        assert time.time() < end + 60, "the files are kept, so this is no longer the case that it was written for"
        time.sleep(1)
    time.sleep(10)
    assert c.alive(V) and not c.votes(V), "the disk has not stopped the voter alone: " + c.log(V, 20)
    c.cut([V], MANY), has_room.set(), filling.join()
    # The node has heard of all so far, and a recovery would tell the operator that it gives that up. It does not hear of this.
    c.load("later")
    ended, rows = c.give_the_many_up(), "SELECT count(*), coalesce(sum(v + id - id), 0) FROM "
    kept, expected = V, [(9000, 0)]
    if ended.returncode != 0:
        assert re.findall(r"^  (.+)", ended.stderr, re.M) == ["t"] and "no side was given up" in ended.stderr
        assert c.recover(0, "--give-up", c.peer(V)).returncode == 0
        kept, expected = 0, [(0, 0)]
    assert c.must(kept, rows + "control") == [(9000, 0)], "the control fails"
    got = c.sql(kept, rows + "t")
lab.verdict(got != expected, f"the table gives {got}")
