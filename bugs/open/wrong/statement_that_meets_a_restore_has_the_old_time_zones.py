"""A statement that begins as a RESTORE commits reads the restored capture under the superseded rules of time zones.

Promise: 93 (everything appears at once, and answers as before) and 26.
What happens: a backup is from a cluster with later rules. Clients of the new cluster ask for a capture until it is
there. Their first answer is an hour off, with no error. Only the later ones get 55000, as they should.
Cause: `Session::call` (crates/session/src/session.rs) calls `time_zones::heed` with what the node has heard so far.
The statement's snapshot is taken afterwards, and may be the first news of the restore. Before a4cb10f2 the nodes were
told before the commit.
Control: the clients begin two seconds after the RESTORE has returned.
"""
import pathlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import lab
import s3

zones = f"{lab.LAB}/zones"  # a later edition, in which Paris has the clocks of Helsinki
shutil.copytree("/usr/share/zoneinfo", zones, ignore=shutil.ignore_patterns("posix", "right", "localtime"))
rules = pathlib.Path(f"{zones}/tzdata.zi")
rules.write_text("# version 2099a\n" + rules.read_text().split("\n", 1)[1])
shutil.copy(f"{zones}/Europe/Helsinki", f"{zones}/Europe/Paris")
FLAGS = ["--memory-mib", "512"]


def first_answer(db):
    end = time.time() + 30
    while "42P01" in (got := lab.run(db, "TABLE c")) and time.time() < end: pass
    return got


def wrong_answers(is_early):
    with lab.Cluster(n=3, flags=FLAGS) as c, ThreadPoolExecutor(9) as pool:
        assert c.whole() is not None
        clients = [c.connect(i % 3) for i in range(9)]
        answers = pool.map(first_answer, clients) if is_early else map(first_answer, clients)
        lab.must(c.connect(), "RESTORE FROM 's3://bucket/a'"), time.sleep(2)
        answers = list(answers)
    print(is_early, right, [str(got)[:30] for got in answers])
    return sum(not lab.failed(got) and got != right for got in answers)


store = s3.Store()
with lab.Cluster(flags=FLAGS + ["--time-zones", zones]) as c:
    lab.must(db := c.connect(), "CREATE TABLE t AS SELECT TIMESTAMPTZ '2026-11-30 00:00Z' AS at")
    lab.must(db, "CREATE CAPTURE c AS SELECT (at AT TIME ZONE 'Europe/Paris')::text AS local FROM t")
    right = lab.must(db, "TABLE c")
    lab.must(db, "BACKUP TO 's3://bucket/a'")
assert not wrong_answers(False), "the control fails"
lab.verdict(any(wrong_answers(True) for _ in range(3)), "a restored capture answers by superseded time zones")
