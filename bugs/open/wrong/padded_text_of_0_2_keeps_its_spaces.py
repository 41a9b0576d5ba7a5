"""A view and a scenario that version 0.2 stored with `N'a '` go on counting the space, without a notice.

Promise: an answer equals PostgreSQL's rerun.

Cause: crates/language/src/parse/stored.rs respells it as `'a '`, so that the definition can still be read.
"""
import pathlib
from lab import *

# Version 0.2 made it, from the statements beside it.
FOLDER = pathlib.Path(__file__).resolve().parents[3] / "crates/whatif/tests/formats/padded-texts.tar.gz"

cluster = Cluster()
os.makedirs(cluster.data(0), 0o700)
subprocess.run(["tar", "--extract", "--file", FOLDER, "--directory", cluster.data(0)], check=True)
with cluster, cluster.connect() as db:
    print("the matches, which are 1:", matches := run(db, "SELECT * FROM matches"))
    print("the raised total, which is 5:", total := run(db, "SELECT * FROM raised.total"))
verdict(matches == [(0,)] or total == [(1,)], "the space of N'a ' counts in what version 0.2 stored")
