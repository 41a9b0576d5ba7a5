"""ORDER BY with a LIMIT after a deep OFFSET is refused for memory, though the same sort without LIMIT is answered.

Promise: 12 (every plain query is answered as in PostgreSQL). No document bounds LIMIT or OFFSET, though none says outright that sorts spill.
What happens: on an idle node of 512 MiB, a table has six million calls. `ORDER BY charge DESC, id OFFSET 300000` is sorted, and a cursor fetches
  its first five rows. With `LIMIT 5` added, which asks for just those five, it gets 53200. OFFSET 90000 LIMIT 5 is answered. Eight shards fail alike.
Cause: not confirmed. Under a limit, `gather_first` (crates/algebra/src/stage/mod.rs) puts a sort in the shards' stage too. Past `TOP_ROWS_MAX`
  (100,000; crates/table_executor/src/sort.rs) that is a whole sort and no heap. The error is DataFusion's ResourcesExhausted. So probably the
  shards' sorts cannot get memory beside each other, or beside the last stage's sort, which holds its rows while it waits for the next wave.
"""
import lab
from lab import must

SORTED = "SELECT id, round(seconds * 0.0123, 2) AS charge, note FROM calls ORDER BY charge DESC, id OFFSET 300000"

with lab.Cluster(flags=["--memory-mib", "512", "--shards", "32"]) as cluster:
    ours = cluster.connect()
    must(ours, """CREATE TABLE calls (id bigint, customer integer, seconds integer, note text) DISTRIBUTED BY (customer);
      INSERT INTO calls SELECT i, i % 30011, i % 601, md5((i % 1000)::text) FROM generate_series(1, 6000000) i""")
    right = must(ours, f"BEGIN; DECLARE page CURSOR FOR {SORTED}; FETCH 5 FROM page")
    must(ours, "ROLLBACK")
    assert len(right) == 5, "the control"
    got = lab.run(ours, SORTED + " LIMIT 5")
    print(f"without LIMIT: {right[0]}, …\nwith LIMIT 5: {got}")
    assert got == right or "53200" in got, got
    lab.verdict(got != right, "a page deep in a sorted table is refused for memory, though the whole sort is answered")
