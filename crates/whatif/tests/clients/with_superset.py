"""The argument is the program. Sets up a Superset of its own, makes a chart through its API, and has a browser draw it.

`WHATIF_BLESS=1` also takes the picture for the documents."""

import atexit
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from checks import URL, check, expect, report, version_beside
from playwright.sync_api import Error, sync_playwright

home = Path(tempfile.mkdtemp())
(home / "superset_config.py").write_text("SECRET_KEY = 'only for this test'\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = False\n")
os.environ.update(SUPERSET_HOME=str(home), SUPERSET_CONFIG_PATH=str(home / "superset_config.py"))
user = "--username admin --password admin --firstname A --lastname B --email admin@example.com"
for command in ("db upgrade", f"fab create-admin {user}", "init"):
    subprocess.run([sys.argv[1], *command.split()], check=True, capture_output=True)
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
log = (home / "log").open("w")
atexit.register(subprocess.Popen([sys.argv[1], "run", "--port", str(port), "--with-threads"], stdout=log, stderr=log).kill)

browser = sync_playwright().start().chromium.launch(executable_path="/usr/bin/chromium")
page = browser.new_page(base_url=f"http://127.0.0.1:{port}", viewport={"width": 800, "height": 450})
page.set_default_timeout(120_000)
for _ in range(240):
    try:
        page.request.post("/login/", form={"username": "admin", "password": "admin"})
        break
    except Error:
        time.sleep(0.5)


def api(path, body=None):
    response = page.request.fetch(f"/api/v1/{path}", method="POST" if body else "GET", data=body)
    assert response.ok, f"{path}: {response.text()}"
    return response.json()


database = api("database/", {"database_name": "whatif", "sqlalchemy_uri": URL})["id"]


@check
def listing():
    """lists a named scenario as a schema, and takes its capture as a dataset"""
    assert "autumn" in api(f"database/{database}/schemas/")["result"]
    expect([table["value"] for table in api(f"database/{database}/tables/?q=(schema_name:autumn)")["result"]], ["revenue"])
    dataset = api("dataset/", {"database": database, "schema": "autumn", "table_name": "revenue"})
    expect([column["column_name"] for column in dataset["data"]["columns"]], ["name", "revenue"])


@check
def chart():
    """draws a baseline beside the scenario"""
    sql = """SELECT name, was.revenue AS baseline, now.revenue AS autumn
             FROM revenue was JOIN autumn.revenue now USING (name)"""
    dataset = api("dataset/", {"database": database, "schema": "public", "table_name": "both", "sql": sql})["id"]
    metrics = [{"expressionType": "SQL", "sqlExpression": f"sum({name})", "label": name} for name in ("baseline", "autumn")]
    form = {"viz_type": "echarts_timeseries_bar", "x_axis": "name", "metrics": metrics, "show_value": True}
    chart = {"slice_name": "Autumn", "datasource_id": dataset, "datasource_type": "table", "params": json.dumps(form)}
    chart = api("chart/", {**chart, "viz_type": form["viz_type"]})["id"]
    with page.expect_response(re.compile("chart/data")) as asked:
        page.goto(f"/explore/?slice_id={chart}&standalone=1")
    drawn = sorted((row["name"], row["baseline"], row["autumn"]) for row in asked.value.json()["result"][0]["data"])
    expect(drawn, [("Basic", 1.5, 3.0), ("Plus", 0.2, 0.4)])
    page.wait_for_selector(".chart-container canvas")
    if os.environ.get("WHATIF_BLESS"):
        page.wait_for_timeout(3000)
        page.screenshot(path="../../../../docs/superset.png")


report("Superset", client_version=version_beside(sys.argv[1], "apache_superset"))
