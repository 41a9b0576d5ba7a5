"""Once a source's varchar is widened, a dbt snapshot or incremental model that a view reads fails for good.

Promise: docs/clients.md: dbt-postgres builds "a snapshot and an incremental model".
What happens: dbt widens the target's column by ADD COLUMN, UPDATE, `DROP COLUMN name CASCADE` and RENAME, which gets 2BP01 at each run.
On PostgreSQL only the first run fails, in which dbt misses the view that was dropped.
Cause: CASCADE drops no view there, since nothing records which columns a view reads.
"""
import os
import subprocess
from pathlib import Path
import lab

DBT, PROJECT = Path(lab.__file__).parent.parent / "target/dbt/bin/dbt", Path(lab.LAB, "project")
FILES = {"dbt_project.yml": "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n",
         "profiles.yml": "p: {target: m, outputs: {m: {type: postgres, host: 127.0.0.1, port: 15432, user: whatif, password: '', dbname: whatif, schema: fin}}}",
         "models/kept.sql": "{{ config(materialized='incremental', unique_key='id') }} select * from public.plans",
         "models/shown.sql": "select * from {{ ref('kept') }}",
         "snapshots/history.sql": "{% snapshot history %}{{ config(unique_key='id', strategy='check', check_cols='all') }} select * from public.plans {% endsnapshot %}"}
for name, text in FILES.items():
    (PROJECT / name).parent.mkdir(parents=True, exist_ok=True), (PROJECT / name).write_text(text)


def builds(change):
    lab.must(sql, change)
    run = subprocess.run([DBT, "build"], cwd=PROJECT, env=os.environ | {"DO_NOT_TRACK": "1"}, capture_output=True, text=True)
    print(change, "->", {line.strip() for line in run.stdout.splitlines() if "syntax error" in line or "PASS=" in line})
    return run.returncode == 0


with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    assert builds("CREATE TABLE plans (id integer, name varchar(5)); INSERT INTO plans VALUES (1, 'basic')")
    assert builds("INSERT INTO plans VALUES (2, 'plus')"), "the control fails"
    builds("ALTER TABLE plans ALTER name TYPE varchar(20); INSERT INTO plans VALUES (3, 'business')")
    shows = not builds("SELECT 1")
lab.verdict(shows, "dbt cannot follow a wider varchar")
