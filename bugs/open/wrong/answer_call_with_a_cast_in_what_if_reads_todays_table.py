"""A call of answer() in what_if()'s statements still reads today's table if its twin stands outside, in some spellings.

Promise: docs/sql.md: a question in a statement sees the captured rows, and what_if() takes only its own scenario.
What happens: the call gives 40 alone and 200 beside its twin, with CAST(... AS text), more parentheses or "answer".
Cause: language/src/parse/quoted.rs, what_if tags only the three tokens: the bare word answer, "(" and a string.
"""
import lab

TEXT = "'WHAT IF () SELECT max(fee) FROM plans'"

with lab.Cluster() as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans (fee integer); INSERT INTO plans VALUES (10), (20)")
    lab.must(db, "CREATE CAPTURE fees AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)")
    lab.must(db, "UPDATE plans SET fee = fee * 5")

    def is_wrong(call):
        alone = f"SELECT total FROM what_if('fees', $$UPDATE plans SET fee = (SELECT * FROM {call})$$) f"
        assert lab.must(db, alone) == [(40,)], "the control"
        print(call, got := lab.run(db, f"{alone}, {call} q"))
        return got != [(40,)]

    assert not is_wrong(f"answer({TEXT})"), "the control"
    wrong = sum(map(is_wrong, [f"answer(CAST({TEXT} AS text))", f"answer(({TEXT}))", f'"answer"({TEXT})']))
    lab.verdict(wrong, f"{wrong} of 3 spellings read today's rows")
