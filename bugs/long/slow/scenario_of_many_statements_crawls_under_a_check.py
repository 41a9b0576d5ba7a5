"""A declared scenario that changes 300 of 500 rates, a statement each, takes 10 ms. With CHECK (rate >= 0) it takes over ten seconds.

Promise: 47 (a declared scenario is answered in under two seconds). The limit is 2,000 statements and assignments.
Cause: `check_suspect` in capture/src/ask/constraints.rs checks each statement by itself, over a plan with all the earlier edits
(`Change::of_edit`), which it prunes and runs on single values (`AtHand`). So the time grows faster than the square of the statements.
"""

import lab

SET_UP = """CREATE TABLE {0} (plan integer, rate numeric(8,2) {1}) DISTRIBUTED REPLICATED; INSERT INTO {0} SELECT n, n FROM generate_series(1, 500) n;
CREATE CAPTURE {0}_revenue AS SELECT sum(rate * lines) FROM customers JOIN {0} USING (plan) ALLOW (UPDATE {0} SET rate)"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(
        db,
        "CREATE TABLE customers AS SELECT n AS id, 1 + n % 500 AS plan, 2 AS lines FROM generate_series(1, 100000) n",
    )
    lab.must(db, "SET statement_timeout = '30s'")

    def asked(table, check):
        lab.must(db, SET_UP.format(table, check))
        sheet = "; ".join(
            f"UPDATE {table} SET rate = rate - 0.{1 + plan % 9} WHERE plan = {plan}" for plan in range(1, 301)
        )
        answer, seconds = lab.timed(lab.run, db, f"WHAT IF ({sheet}) TABLE {table}_revenue")
        print(f"{table}: {answer} in {seconds} s")
        return answer, seconds

    right, quick = asked("unchecked", "")
    assert not lab.failed(right) and quick < 1, "the control fails"
    answer, seconds = asked("checked", "CHECK (rate >= 0)")
lab.verdict(answer != right or seconds > max(2, 20 * quick), "a CHECK makes a declared scenario take seconds")
