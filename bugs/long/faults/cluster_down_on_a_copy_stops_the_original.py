"""`whatif cluster down --data COPY` stops the cluster that runs in the folder from which the copy was taken.

Promise: docs/operating.md, which has operators copy the stopped folders before an upgrade; and `down --help`: "the folder that `up` was given".
Cause: `down` and `up` (crates/whatif/src/clustering/local.rs) look for processes by the absolute paths in cluster.json, and not under `--data`.
"""

import subprocess
import lab

ORIGINAL, COPY, service = f"{lab.LAB}/original", f"{lab.LAB}/copy", lab.Service()
service.port = 15500


def up():
    subprocess.run(
        [
            lab.WHATIF,
            "cluster",
            "up",
            "--nodes",
            "1",
            "--data",
            ORIGINAL,
            "--port",
            "15500",
            "--",
            "--memory-mib",
            "512",
        ],
        check=True,
    )


def down(folder):
    subprocess.run([lab.WHATIF, "cluster", "down", "--data", folder])


up(), down(ORIGINAL), subprocess.run(["cp", "-a", "--sparse=always", ORIGINAL, COPY], check=True), up()
assert service.sql(0, "SELECT 1") == [(1,)], "the control fails"
down(COPY)
lab.verdict(service.sql(0, "SELECT 1") != [(1,)], "`down` on a copy has stopped the original")
