"""Under overload the gate refuses a quote for one customer, which reads 23 terms in a millisecond.

Promise: 155. Never refused: a scenario about a few listed customers.
What happens: a program floods, and people are refused too. The program's quote for one customer is answered from a capture of 250,000 customers, and gets 53000
each time from one of 600,000. Quotes were booked at 300,000 to 1,500,000 customers, and not at 3,000,000.
Cause: `weigh` in dataflow/src/weight.rs counts only the listed keys' terms of a table with over 500,000 terms a node, and all terms of any other. Two smaller
tables pass that bound together, so the quote is a scan, and `gather_with` in cluster/src/gather/gatherer.rs books it. Nothing tells the gate that it is a quote.
"""

import random
import threading
import time
import lab

CONTROL, QUOTE = (
    f"WHAT IF (UPDATE plans SET rate = rate * 0.9) SELECT * FROM {name} WHERE customer_id = 5"
    for name in ("half", "bills")
)
BILLS = "SELECT customer_id, sum(seconds * rate) FROM calls JOIN customers USING (customer_id) JOIN plans USING (plan_id) GROUP BY 1 ALLOW (ALL)"


def keep_asking(user, node, rest):
    db = cluster.connect(node, user, "pass-phrase")
    lab.must(db, "SET level_cache = off; SET queue_timeout = '100ms'")  # so that a small flood is enough
    while True:
        outcomes[
            user,
            str(lab.run(db, f"WHAT IF (UPDATE big SET k = k + {random.randrange(99999)}) TABLE heavy")).startswith(
                "ERROR 53000"
            ),
        ] += 1
        time.sleep(rest)


def refusals(quote):
    got = [time.sleep(0.1) or lab.run(program, quote) for _ in range(20)]
    assert all(rows == right[quote] or rows.startswith("ERROR 53000") for rows in got), got
    print(f"{sum(map(lab.failed, got))} of 20 refused: {quote}", *[rows for rows in got if lab.failed(rows)][:1])
    return sum(map(lab.failed, got))


with lab.Cluster(n=3, flags=["--memory-mib", "800"]) as cluster:
    cluster.whole()
    for text in [
        "CREATE TABLE plans (plan_id integer, rate numeric(8,4)) DISTRIBUTED REPLICATED; INSERT INTO plans SELECT i, 0.01 * i FROM generate_series(0, 19) i",
        "CREATE TABLE customers (customer_id integer, plan_id integer); CREATE TABLE calls (customer_id integer, seconds integer)",
        *(
            f"INSERT INTO customers SELECT {first} + i, i % 20 FROM generate_series(0, {count - 1}) i; INSERT INTO calls SELECT {first} + i % {count}, i % 301 "
            f"FROM generate_series(1, {2 * count}) i; CREATE CAPTURE {name} AS {BILLS}"
            for first, count, name in [(0, 250000, "half"), (250000, 350000, "bills")]
        ),
        "CREATE TABLE big AS SELECT i::bigint AS id, i % 1000 AS k FROM generate_series(1, 100000) i",
        "SET merge_limit_terms = 0; CREATE CAPTURE heavy AS SELECT sum(ascii(md5(repeat((id * k)::text, 100)))) FROM big ALLOW (ALL)",
        "CREATE USER program PASSWORD 'pass-phrase'",
        "CREATE USER person PASSWORD 'pass-phrase'",
        "GRANT SELECT ON plans, customers, calls, half, bills, big, heavy TO PUBLIC",
    ]:
        lab.must(cluster.connect(), text)
    program, outcomes = cluster.connect(0, "program", "pass-phrase"), lab.Counter()
    right = {quote: lab.must(program, quote) for quote in (CONTROL, QUOTE)}
    for i in range(30):
        threading.Thread(target=keep_asking, args=("program", i % 3, 0.1), daemon=True).start()
    for i in range(14):
        threading.Thread(target=keep_asking, args=("person", i % 3, 0.5), daemon=True).start()
    time.sleep(8)
    outcomes.clear()
    assert not refusals(CONTROL), "the control fails"
    shows = refusals(QUOTE) > 0
    assert outcomes["program", True] and outcomes["person", True], f"there was no overload: {outcomes}"
lab.verdict(shows, "the gate refuses a scenario about one listed customer")
