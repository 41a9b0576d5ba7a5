"""Sets up a Superset of its own, and calls its API in this process, as its pages would."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from checks import URL, check, expect, run_checks

folder = tempfile.TemporaryDirectory()
config = Path(folder.name) / "superset_config.py"
config.write_text("SECRET_KEY = 'only for this test'\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = False\n")
os.environ.update(SUPERSET_HOME=folder.name, SUPERSET_CONFIG_PATH=str(config), SCARF_ANALYTICS="false")
user = "--username admin --password admin --firstname A --lastname B --email admin@example.com"
for command in ("db upgrade", f"fab create-admin {user}", "init"):
    subprocess.run([Path(sys.executable).with_name("superset"), *command.split()], check=True, capture_output=True)


def signed_in():
    # It reads the environment when it is imported.
    from superset.app import create_app

    client = create_app().test_client()
    client.post("/login/", data={"username": "admin", "password": "admin"})
    return client


def api(path, body=None):
    response = client.open(f"/api/v1/{path}", method="POST" if body else "GET", json=body)
    assert response.status_code < 300, f"{path}: {response.text}"
    return response.json


client = signed_in()
database = api("database/", {"database_name": "whatif", "sqlalchemy_uri": URL})["id"]


@check
def listing():
    """lists a named scenario as a schema, and takes its capture as a dataset"""
    assert "autumn" in api(f"database/{database}/schemas/")["result"]
    tables = api(f"database/{database}/tables/?q=(schema_name:autumn)")["result"]
    expect([table["value"] for table in tables], ["revenue"])
    dataset = api("dataset/", {"database": database, "schema": "autumn", "table_name": "revenue"})
    expect([column["column_name"] for column in dataset["data"]["columns"]], ["name", "revenue"])


@check
def chart():
    """gets the data of a chart that has a baseline beside the scenario"""
    sql = """SELECT name, was.revenue AS baseline, now.revenue AS autumn
             FROM revenue was JOIN autumn.revenue now USING (name)"""
    dataset = api("dataset/", {"database": database, "schema": "public", "table_name": "both", "sql": sql})["id"]
    names = ["baseline", "autumn"]
    metrics = [{"expressionType": "SQL", "sqlExpression": f"sum({name})", "label": name} for name in names]
    query = {"columns": ["name"], "metrics": metrics}
    [result] = api("chart/data", {"datasource": {"id": dataset, "type": "table"}, "queries": [query]})["result"]
    drawn = sorted((row["name"], row["baseline"], row["autumn"]) for row in result["data"])
    expect(drawn, [("Basic", 1.5, 3.0), ("Plus", 0.2, 0.4)])


run_checks()
