"""The scenarios over the large table are PostgreSQL's too."""

from collections import defaultdict

import psycopg

from .. import chains
from ..session import as_sent
from .oracle import bag
from .verdict import EXACT


def check(calls, oracle_dsn, verdict):
    answers = defaultdict(list)
    for call in calls:
        if call.kind == "large what if" and call.ok:
            answers[call.facts["change"]].append(call)
    if not answers:
        return
    (table,) = (call for call in calls if call.kind == "large table")
    with psycopg.connect(oracle_dsn, autocommit=True, options="-c work_mem=512MB") as oracle:
        for change, given in answers.items():
            with oracle.transaction(force_rollback=True):
                oracle.execute(f"CREATE TEMPORARY TABLE links AS {table.facts['rows']}")
                oracle.execute("ANALYZE links")
                oracle.execute(change)
                right = bag(*as_sent(oracle.execute(chains.QUERY)))
            for call in given:
                kept = bag(call.columns, call.numeric, call.rows) == right
                verdict.hold(EXACT, kept, call, f"gave {call.rows} where PostgreSQL has {right}")
