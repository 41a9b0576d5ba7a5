"""A lone `COPY … FROM 'file'` that comes by the extended protocol, as JDBC sends everything, is not tried again after a conflict.

Promises: 38 ("A lone statement is retried after a conflict") and 83.
What happens: two sessions load one folder with `NEW_FILES`. As simple queries they get `COPY 100000` and `COPY 0`. Sent as Parse, Bind, Execute and Sync in
one go, one gets 40001. An `UPDATE` that is sent so is tried again.
Cause: the extended protocol begins an implicit block for every `COPY … FROM`, though only one from STDIN needs it.
"""

import os
from concurrent.futures import ThreadPoolExecutor
import lab

os.makedirs(folder := f"{lab.LAB}/files")
with open(f"{folder}/calls.csv", "w") as file:
    file.writelines(f"{i},{i}\n" for i in range(100000))
with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", folder]) as cluster, ThreadPoolExecutor() as pool:
    sessions = [cluster.connect(), cluster.connect()]

    def race(text, is_extended):
        def send(db):
            result = db.pgconn.exec_params(text.encode(), []) if is_extended else db.pgconn.exec_(text.encode())
            return (result.error_field(ord("C")) or result.command_status).decode()

        print(outcomes := sorted(pool.map(send, sessions)), "extended:" if is_extended else "simple:", text[:10])
        return outcomes

    def load(is_extended):
        lab.must(sessions[0], "DROP TABLE IF EXISTS calls; CREATE TABLE calls (id integer, v integer)")
        return race(f"COPY calls FROM '{folder}/calls.csv' (FORMAT csv, NEW_FILES)", is_extended)

    assert all(load(False) == ["COPY 0", "COPY 100000"] for _ in range(3)), "the control fails"
    assert race("UPDATE calls SET v = v + 1", True) == ["UPDATE 100000"] * 2, "the control fails"
    shows = any([load(True) == ["40001", "COPY 100000"] for _ in range(5)])
lab.verdict(shows, "a lone load gets 40001")
