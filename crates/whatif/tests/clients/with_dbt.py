"""dbt, on the project in the folder `dbt`."""

import json
import subprocess
import sys
import tempfile
from decimal import Decimal
from pathlib import Path

import psycopg2
from checks import check, expect, run_checks

connection = psycopg2.connect("")
connection.autocommit = True
db = connection.cursor()
folder = tempfile.TemporaryDirectory()
output = Path(folder.name)
program = Path(sys.executable).with_name("dbt")


def dbt(*command):
    paths = ["--target-path", output, "--log-path", output]
    run = subprocess.run([program, *command, *paths], cwd="dbt", capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    return run.stdout


def june(scenario=""):
    db.execute(f"WHAT IF ({scenario}) SELECT mrr FROM mrr WHERE month = '2026-06-01'")
    return db.fetchone()[0]


@check
def build():
    """builds seeds, views, tables, a snapshot and an incremental model on four threads, and tests them"""
    for again in ([], [], ["--full-refresh"]):
        assert "PASS=11 WARN=0 ERROR=0" in dbt("build", *again)


@check
def documents():
    """generates documents"""
    dbt("docs", "generate")
    model = json.loads((output / "catalog.json").read_text())["nodes"]["model.subscriptions.mrr_movements"]
    expect([model["metadata"]["type"], model["columns"]["month"]["type"]], ["VIEW", "date"])


@check
def scenario():
    """a capture over its last view answers scenarios on its seeds, also after the next build"""
    db.execute("CREATE CAPTURE mrr AS TABLE finance.mrr_movements ALLOW (UPDATE finance_raw.plans SET monthly_price)")
    db.execute("SET undeclared = 'refuse'")
    dearer = "UPDATE finance_raw.plans SET monthly_price = 14 WHERE name = 'Business'"
    for then in (lambda: None, lambda: dbt("build"), lambda: db.execute("REFRESH CAPTURE mrr")):
        then()
        expect([june(), june(dearer)], [Decimal("377.50"), Decimal("407.50")])
    db.execute("DROP CAPTURE mrr")


run_checks()
