"""After a lake's column is renamed and REFRESH COLUMNS is run, a capture's schedule stops for good.

Promise: docs/lakes.md: "Views, scenarios and captures see that as they see any ALTER TABLE, so they follow a rename."
docs/sql.md: REFRESH EVERY "follows renames".
What happens: `fee` becomes `price` in Iceberg, and ALTER TABLE … REFRESH COLUMNS takes that in. Every scheduled refresh then fails with
'column "fee" … has been renamed in its lake (55000)', and the capture keeps its old answer. Over an ordinary table it goes on.
Cause: by_ids in crates/capture/src/build/refresh.rs gives the entry the captured names (PinnedTable::named_as_captured) before it has
its rows. Entry::unchanged_among in crates/tables/src/external.rs then compares those names with the lake's, and not `external.columns`.
"""
import subprocess
import time
from pathlib import Path
import lab

LAKES, PLACE = Path(lab.__file__).parent.parent / "target/lakes/bin/python", f"{lab.LAB}/lake"


def in_lake(code):
    opening = f"import pyarrow as pa; from pyiceberg.catalog.sql import SqlCatalog; catalog = SqlCatalog('c', uri='sqlite:///{lab.LAB}/db')"
    subprocess.run([LAKES, "-c", f"{opening}; {code}"], check=True)


def catches_up(sql, capture):
    end = time.time() + 25
    while (got := lab.run(sql, f"TABLE {capture}")) != [(35,)] and time.time() < end: time.sleep(0.3)
    print(capture, got, lab.run(sql, f"SELECT refresh_error FROM whatif.captures WHERE name = '{capture}' AND stale"))
    return got == [(35,)]


in_lake(f"rows = pa.table({{'fee': [10, 20]}}); catalog.create_namespace('n'); catalog.create_table('n.t', rows.schema, {PLACE!r}).append(rows)")
with lab.Cluster(flags=["--import-folder", PLACE, "--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, f"CREATE EXTERNAL TABLE lake STORED AS iceberg LOCATION '{PLACE}/metadata/*.metadata.json'; CREATE TABLE control AS TABLE lake")
    for table in "lake", "control": lab.must(sql, f"CREATE CAPTURE of_{table} AS SELECT sum(fee) FROM {table}")
    in_lake("t = catalog.load_table('n.t'); t.update_schema().rename_column('fee', 'price').commit(); t.append(pa.table({'price': [5]}))")
    lab.must(sql, "ALTER TABLE lake REFRESH COLUMNS; ALTER TABLE control RENAME fee TO price; INSERT INTO control VALUES (5)")
    assert lab.must(sql, "SELECT sum(price) FROM lake") == [(35,)]
    for table in "lake", "control": lab.must(sql, f"ALTER CAPTURE of_{table} REFRESH EVERY '1 second'")
    assert catches_up(sql, "of_control"), "the control fails"
    shows = not catches_up(sql, "of_lake")
lab.verdict(shows, "a scheduled refresh does not follow the rename of a lake's column")
