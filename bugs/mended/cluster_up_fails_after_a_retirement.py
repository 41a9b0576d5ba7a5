"""`whatif cluster up` cannot start its cluster again once a node of it has been retired.

Promise (`whatif cluster up --help`): "A cluster that is there starts again".

Cause: a retired node exits at once, and any exit was taken for a failure.
"""
from lab import *

FOLDER, PORT, NODES = LAB + "/up", 15432, 4


def cluster(*words): return subprocess.run([WHATIF, "cluster", *map(str, words)], stdout=subprocess.PIPE, text=True)
def up(): return cluster("up", "--nodes", NODES, "--data", FOLDER, "--port", PORT)
def peer(node): return f"127.0.0.1:{PORT + NODES + 3 * node}"


up().check_returncode()
cluster("retire", peer(0), "--via", peer(1), "--credentials", FOLDER + "/credentials").check_returncode()
while not os.path.exists(FOLDER + "/node-0/retired"): time.sleep(0.2)
cluster("down", "--data", FOLDER).check_returncode()
again = up()
verdict(not again.stdout.startswith(f"3 nodes serve: psql -h 127.0.0.1 -p {PORT + 1} "), f"it ends with {again.returncode}: {again.stdout}")
