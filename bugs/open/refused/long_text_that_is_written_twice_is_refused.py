"""A text of 30 KB on the way to a short result is still refused if the query has it twice.

Promise: 64. Texts "on the way to its result can have 1 MiB a row" (docs/limits.md), and
  journal/bugs/long_intermediate_texts_are_refused.md says mended.
What happens: max(md5(x)) and max(length(x)) are each answered. Together they get 53200, on a node with ample memory.
Cause: not confirmed. Probably `share` (crates/algebra/src/optimize/share.rs) makes the common part a column of its own,
  whose whole batch passes the bound in `evaluate_in_pieces` (crates/exact/src/evaluate.rs).
"""
from lab import Cluster, must, run, verdict

PARTS = [f"max({function}(repeat(g::text, 6000)))" for function in ["md5", "length"]]
QUERY = "SELECT {} FROM generate_series(1, 20000) g"
with Cluster(flags=["--memory-mib", "2048"]) as cluster:
    db = cluster.connect()
    right = [tuple(must(db, QUERY.format(part))[0][0] for part in PARTS)]
    got = run(db, QUERY.format(", ".join(PARTS)))
    verdict(got != right, f"the query gives {got}")
