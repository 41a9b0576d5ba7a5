"""A load from several files waits for as long as another node's disk stalls, if others commit meanwhile.

Promise (P44): no statement goes a minute without a reply. Without the other writer this load takes about 18 s.

Cause: its exchange ends only when a node is silent, and a node whose disk has stalled still answers the notice of each commit.
"""
from lab import *

FILES, ROWS, STALLED, WAIT_MAX_S = 8, 4000, 5, 40


def keep_committing():
    with suppress(psycopg.Error), cluster.connect(0) as other:
        while not is_over.wait(0.1): run(other, "CREATE OR REPLACE VIEW one AS SELECT 1 AS n")


is_over = threading.Event()
os.makedirs(folder := f"{LAB}/in")
for part in range(FILES):
    with open(f"{folder}/{part}.csv", "w") as file: file.writelines(f"{n}\n" for n in range(part, ROWS, FILES))
cluster = Cluster(n=6, flags=["--import-folder", folder])
mount_disk(disk := cluster.data(STALLED))
with cluster, cluster.connect(0) as db:
    cluster.whole()
    must(db, "CREATE TABLE numbers (n int) DISTRIBUTED BY (n)")
    must(db, f"SET statement_timeout = '{WAIT_MAX_S}s'")
    threading.Thread(target=keep_committing, daemon=True).start()
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    # Not even SIGKILL ends a process that waits for a frozen disk.
    try: answer, seconds = timed(run, db, f"COPY numbers FROM '{folder}/' (FORMAT csv)")
    finally: is_over.set(), subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)
verdict(answer != f"COPY {ROWS}", f"{answer} in {seconds} s")
