"""What a voter's log names is deleted, if it was written while only its Raft port was open.

Promise (docs/recovery.md): `cluster recover` "gives up no more than it says".
What happens: one node hangs, and its voter can be asked by nobody, but goes on logging. `t` is loaded. Then that machine is cut off altogether, and the others
truncate `t`. After a recovery from that voter and `--give-up` of the others, `t` is back, and its files are on no disk.
Cause: journal/bugs/voters_log_that_nobody_can_ask_names_deleted_files.md
Control: a table that was loaded before, and is truncated with `t`. Needs nft.
The command must refuse, and name `t` alone. Then the others are kept, or with the argument `insist`, that voter's side all the same.
"""
import os
import re
import signal
import subprocess
import sys
import time
import lab
from sides import MANY, V, Sides

with Sides(n=5, flags=["--memory-mib", "512"]) as c:
    c.load("control")
    assert c.whole() is not None
    commands = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    raft = (int(re.search(r"listen-peer-urls[= ]\S+:(\d+)", commands)[1]) - c.port - 30) % 3
    os.kill(c.procs[V].pid, signal.SIGSTOP), c.cut([V], MANY, {0, 1, 2} - {raft}), time.sleep(14)
    c.load("t"), time.sleep(3)
    c.cut([V], MANY), os.kill(c.procs[V].pid, signal.SIGCONT)
    before = c.files()
    c.must(0, "TRUNCATE t"), c.must(0, "TRUNCATE control"), time.sleep(25)
    print(len(before - c.files()), "of", len(before), "files were deleted while the voter was silent")
    ended, rows = c.give_the_many_up(), "SELECT count(*), coalesce(sum(v + id - id), 0) FROM "
    kept, expected = V, [(9000, 0)]
    if ended.returncode != 0:
        assert re.findall(r"^  (.+)", ended.stderr, re.M) == ["t"] and "no side was given up" in ended.stderr
        if "insist" in sys.argv:
            assert c.recover(V, "--give-up", c.peer(0), "--even-if-unreadable").returncode == 0
            c.must(V, "DROP TABLE t"), c.load("t")
        else:
            assert c.recover(0, "--give-up", c.peer(V)).returncode == 0
            kept, expected = 0, [(0, 0)]
    assert c.must(kept, rows + "control") == expected, "the control fails"
    got = c.sql(kept, rows + "t")
lab.verdict(got != expected, f"the table gives {got}")
