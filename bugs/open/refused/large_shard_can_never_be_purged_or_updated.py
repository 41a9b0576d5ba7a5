"""Once a shard's rows come to a quarter of a node's memory, its table can never be purged, updated whole, altered or read out.

Promise: 77 and 12 (docs/sql.md, Erasing a customer; Tables), and docs/limits.md: "SQL clients are streamed to, without a limit". No
  document limits a shard's size. The number of shards is fixed, and the brief gives a node 75 GB: with the default four shards a node,
  that is 19 GB in each.
What happens: a table of 14 MB on disk has 3.6 million calls with a note, evenly over the default eight shards of an idle node of 512 MiB.
  One customer's 1,200 calls are deleted. PURGE TABLE then fails with 53200 "intermediate results pass 128 MiB", every time, so he cannot
  be erased. So do an UPDATE of every row, DROP COLUMN, and a plain SELECT * through a cursor. Three nodes fail alike.
  With --shards 32, and the same rows and memory, all of them work.
Cause: rows that go through the client's node come in waves, but a wave is at least one whole shard (`ShardTask::scan` and `shrink_waves`,
  crates/dataflow/src/shards.rs), and `Step::collect` holds all of it in the budget for results in transit. `run` in
  crates/load/src/rewrite.rs reads all the files that a statement writes again in one such plan. A customer has a few rows in every file of
  his shard, so `without_masked_rows` reads all of that shard. The journal names this limit in passing, for queries only
  (distinct_of_long_values_does_not_spill.md), and lists no open bug for it.
"""
import lab
from lab import must

STATEMENTS = [
    "PURGE TABLE calls",
    "BEGIN; DECLARE all_calls CURSOR FOR SELECT * FROM calls; FETCH 1 FROM all_calls",
    "BEGIN; UPDATE calls SET seconds = seconds + 1",
    "BEGIN; ALTER TABLE calls DROP COLUMN seconds",
]


def refusals(*flags):
    with lab.Cluster(flags=["--memory-mib", "512", *flags]) as cluster:
        ours, count = cluster.connect(), 0
        must(ours, "CREATE TABLE calls (id bigint, customer integer, seconds integer, note text) DISTRIBUTED BY (customer)")
        for first in range(0, 3_600_000, 600_000):
            must(ours, f"""INSERT INTO calls SELECT i, i % 3000, i % 600, repeat('cell ' || i % 97 || ' ', 50)
              FROM generate_series({first + 1}, {first + 600_000}) i""")
        assert must(ours, "DELETE FROM calls WHERE customer = 7") == "DELETE 1200"
        for statement in STATEMENTS:
            outcome = lab.run(ours, statement)
            lab.run(ours, "ROLLBACK")
            print(f"{' '.join(flags) or 'default shards'}: {statement[:70]}: {str(outcome)[:80]}")
            assert not lab.failed(outcome) or "53200" in outcome, outcome
            count += lab.failed(outcome)
        return count


assert refusals("--shards", "32") == 0, "the control"
lab.verdict(refusals() > 0, "a table whose shards pass a quarter of the memory cannot be purged, updated, altered or read out")
