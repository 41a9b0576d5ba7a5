"""How long the workbench takes to draw a lever's move, in Chromium, on a capture with a million result rows.

Start an empty node with `--http`, and run this with the Python of `make test`:

    target/python/bin/python speed/workbench.py 127.0.0.1:15480

A move is timed in the page: from the key's press, and from the last byte of the last answer, to the end of the first
frame in which no view is waiting.
"""

import shutil
import statistics
import sys

from playwright.sync_api import sync_playwright

ADDRESS = f"http://{sys.argv[1]}/"
QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"]
QUIET += ["--disable-component-update", "--disable-sync"]
MOVES = 40
VIEWS = ["Overview", "Side by side", "Waterfall", "Winners and losers", "Tornado", "Row by row"]
SETUP = [
    "CREATE TABLE tiers (tier_id bigint, tier text, price numeric(8,4)) DISTRIBUTED REPLICATED",
    "INSERT INTO tiers VALUES (0, 'business', 0.31), (1, 'family', 0.22), (2, 'student', 0.15), (3, 'senior', 0.18)",
    """CREATE TABLE homes AS SELECT n AS home_id, n * 7 / 3 % 4 AS tier_id, 'Town ' || n % 25 AS town
       FROM generate_series(0::bigint, 99999) n""",
    """CREATE TABLE readings AS SELECT n % 100000 AS home_id, make_date(2026, (n / 100000 + 1)::int, 1) AS month,
       n * 7919 % 907 AS kwh FROM generate_series(0::bigint, 999999) n""",
    """CREATE CAPTURE bills AS SELECT home_id, town, month, sum(kwh * price) AS bill
       FROM readings JOIN homes USING (home_id) JOIN tiers USING (tier_id) GROUP BY 1, 2, 3 ALLOW (UPDATE tiers SET price)""",
]
WATCH = """() => {
  performance.clearResourceTimings();
  window.move = new Promise((resolve) => addEventListener("keydown", ({ timeStamp: pressed }) => {
    const observer = new MutationObserver(() => {
      if (document.querySelector('[aria-busy="true"]')) return void (observer.hasWaited = true);
      if (!observer.hasWaited) return;
      observer.disconnect();
      requestAnimationFrame(() => setTimeout(() => {
        // The views' requests are the first to leave after the press.
        const requests = performance.getEntriesByType("resource").filter(({ startTime }) => startTime >= pressed);
        const own = requests.slice(0, document.querySelectorAll("[aria-busy]").length);
        const now = performance.now();
        resolve([now - Math.max(...own.map(({ responseEnd }) => responseEnd)), now - pressed]);
      }));
    });
    observer.observe(document.body, { subtree: true, attributeFilter: ["aria-busy"] });
  }, { once: true }));
}"""

with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET).new_page()
    page.set_viewport_size({"width": 1440, "height": 950})
    for sql in SETUP:
        response = page.request.post(f"{ADDRESS}api/sql", data={"sql": sql}, timeout=600_000)
        assert response.ok, response.text()
    page.goto(ADDRESS)
    print("| View | Answer to drawn: median, worst | Key to drawn: median, worst |\n|---|--:|--:|")
    for view in VIEWS:
        page.get_by_role("slider").fill("1")
        page.get_by_role("button", name=view, exact=True).click()
        times = []
        for _ in range(MOVES):
            page.wait_for_function("() => !document.querySelector('[aria-busy=\"true\"]')")
            page.evaluate(WATCH)
            page.get_by_role("slider").press("ArrowRight")
            times.append(page.evaluate("move"))
        cells = [f"{statistics.median(part):.0f} ms, {max(part):.0f} ms" for part in zip(*times, strict=True)]
        print(f"| {view} | {' | '.join(cells)} |")
