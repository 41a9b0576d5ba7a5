"""The workbench shows no comparison if a result has a key with a fraction, and an `integer` that also tells its rows apart."""
import shutil
from playwright.sync_api import sync_playwright
from lab import Cluster, must, verdict

with Cluster(flags=["--http", "127.0.0.1:15480"]) as cluster, sync_playwright() as playwright:
    ours = cluster.connect()
    must(ours, "CREATE TABLE t (discount numeric(4,2), plan_id integer, rate numeric(6,2)); INSERT INTO t VALUES (0.1, 1, 100), (0.2, 2, 200), (0.3, 3, 700)")
    must(ours, "CREATE CAPTURE c AS SELECT count(*) FROM t")
    page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--no-sandbox"]).new_page()

    def is_compared(keys):
        page.goto("about:blank"), page.goto("http://127.0.0.1:15480/"), page.wait_for_timeout(1500)
        page.get_by_label("SQL").fill(f"WHAT IF (UPDATE t SET rate = rate * 1.1) SELECT {keys}, sum(rate) FROM t GROUP BY {keys}")
        page.get_by_label("SQL").press("Control+Enter"), page.wait_for_timeout(1500)
        print(keys, shown := page.locator(".results").inner_text().replace("\n", "|")[:200])
        return "+10.00%" in shown

    assert is_compared("discount"), "the control"
    compared = is_compared("discount, plan_id")
verdict(not compared, "revenue rises 10%, and the workbench compares nothing")
