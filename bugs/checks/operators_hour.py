"""A minute of the operator's hour (`scale/hour`) on six small nodes, one of which loses power.

Every quote that is judged must be DuckDB's, and a scenario of each kind its rerun's.
No request may go unanswered, and every batch must be shown. Further arguments go to the driver.
"""
import csv
import glob
import subprocess
import sys
import threading

from lab import LAB, WHATIF, Cluster

NODES = 6
with Cluster(n=NODES) as cluster:
    addresses = ",".join(f"127.0.0.1:{cluster.port + node}" for node in range(NODES))
    options = f"""--calls 1200000 --copies 1 --seconds 60 --analysts 40 --burst 10 --quotes-a-second 20 --programs-a-second 5
                  --calls-a-minute 20000 --out {LAB}/hour""".split()
    subprocess.run([sys.executable, "-Bm", "scale.hour", "setup", addresses, *options, *sys.argv[1:]], check=True)
    threading.Timer(35, cluster.procs[1].kill).start()
    subprocess.run([sys.executable, "-Bm", "scale.hour", "run", addresses, *options, *sys.argv[1:]], check=True)
    subprocess.run([sys.executable, "-Bm", "scale.hour", "rerun", addresses, *options, *sys.argv[1:]], check=True)
    files = glob.glob(f"{LAB}/hour/*.csv")
    subprocess.run([f"{WHATIF}-bench", "report", *files], check=True)
    subprocess.run(["head", *glob.glob(f"{LAB}/hour/*.errors")], check=True)
    for path in files:
        with open(path) as file:
            assert not any(request["miss"] for request in csv.DictReader(file)), path
