"""Every answer is about data that it was allowed to see, and equals PostgreSQL's on that data."""

import itertools
import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from psycopg.sql import quote

from .. import workload
from .history import loads_in
from .oracle import Oracle, bag
from .verdict import ATOMIC, DURABLE, EXACT, EXPLAINED, HONEST_ERRORS

CONNECTIONS = 3
QUESTIONS = {"what if", "rerun", "why not", "explain"}
NEVER_DROPPED = {"transaction", "snapshot", "pinned", "refresh", "stop", "large what if"}


def check(history, oracle_dsn, verdict):
    reruns, questions = defaultdict(list), []
    for capture, numbers in history.snapshots.items():
        _check_loads(history, capture.facts["table"], numbers, capture, verdict)
    for call in history.calls:
        if call.outcome == "42P01" and call.kind in NEVER_DROPPED:
            verdict.hold(DURABLE, False, call, "what was acknowledged is unknown")
        elif call.outcome == "42P01":
            table = call.facts["table"] if call.kind == "create capture" else call.name
            kept = history.may_be_absent(table, call) or _may_name_a_dropped_table(history, call)
            verdict.hold(DURABLE, kept, call, f"{table} was acknowledged, and is unknown")
        elif call.outcome == "WI001":
            kept = call.facts.get("to_be_refused") or _may_have_lost_its_pin(history, call)
            verdict.hold(HONEST_ERRORS, kept, call, "it is declared, or could have been rerun")
        elif call.ok and call.kind == "scan":
            kept = bool(history.present(call.name, call))
            verdict.hold(DURABLE, kept, call, "a dropped table answered")
            if _check_loads(history, call.name, loads_in(call), call, verdict):
                reruns[call.name, loads_in(call)].append((call, [], call.sql))
        elif call.ok and call.kind in ("what if", "rerun"):
            _place_scenario(history, call, reruns, verdict)
        elif call.ok and call.kind == "why not":
            questions.append(call)

    def work(share):
        oracle = Oracle(oracle_dsn, history)
        with oracle.connection:
            for (table, numbers), calls in list(reruns.items())[share::CONNECTIONS]:
                with oracle.holding(table, numbers):
                    for call, changes, sql in calls:
                        _compare(oracle, call, changes, sql, verdict)
            for call in questions[share::CONNECTIONS]:
                _check_question(history, oracle, call, verdict)

    if reruns:
        with ThreadPoolExecutor(CONNECTIONS) as pool:
            list(pool.map(work, range(CONNECTIONS)))


def _may_name_a_dropped_table(history, call):
    """A capture needs none of its own tables, but a statement on any other needs that table."""
    return (
        call.kind in QUESTIONS
        and f'"{call.facts.get("table")}"' in call.message.splitlines()[0]
        and any(workload.is_aside(call, capture) for capture in history.present(call.name, call))
        and history.may_be_absent(call.facts["table"], call)
    )


def _may_have_lost_its_pin(history, call):
    return (
        call.kind == "rerun"
        and not all(workload.is_aside(call, c) for c in history.present(call.name, call))
        and history.may_be_absent(call.facts["table"], call)
    )


def _finds_its_tables(history, call, capture):
    needs_table = call.kind == "rerun" or workload.is_aside(call, capture)
    return not needs_table or bool(history.present(call.facts["table"], call))


def _check_loads(history, table, numbers, read, verdict):
    """Returns whether all these loads exist, so that a rerun can be made on them."""
    needed, allowed = history.bounds(table, read)
    missing, extra = sorted(needed - numbers), sorted(numbers - allowed)
    verdict.hold(DURABLE, not missing, read, f"loads {missing} of {table} are missing")
    return verdict.hold(ATOMIC, not extra, read, f"loads {extra} of {table} should not be there")


def _place_scenario(history, call, reruns, verdict):
    candidates = history.present(call.name, call)
    capture = history.version_in(call)
    if not call.rows:
        # Only a capture of a table that was still empty has no marked row to show.
        possible = [c for c in candidates if _finds_its_tables(history, call, c)]
        kept = any(not history.bounds(c.facts["table"], c)[0] for c in possible)
        verdict.hold(EXACT, kept, call, "the answer is empty")
        return
    shown = capture is not None and history.may_show(capture, call)
    if not verdict.hold(ATOMIC, shown, call, "a capture that was refused has answered"):
        return
    complaint = f"version {capture.facts['version']} answered after it was replaced or dropped"
    verdict.hold(DURABLE, capture in candidates, call, complaint)
    table, numbers = capture.facts["table"], history.snapshots[capture]
    if not _finds_its_tables(history, call, capture):
        verdict.hold(DURABLE, False, call, "a change to a dropped table was accepted")
    elif numbers <= history.loads[table].keys():
        sql = workload.query(capture.facts, call.facts["least"])
        reruns[table, numbers].append((call, workload.changes_felt(call, capture), sql))


def _compare(oracle, call, changes, sql, verdict):
    with oracle.after(changes):
        columns, right = oracle.rows(sql)
    _, given = bag(call.columns, call.numeric, call.rows)
    kept = columns == call.columns and right == given
    complaint = f"gave {list(given - right)[:2]} where PostgreSQL has {list(right - given)[:2]}"
    verdict.hold(EXACT, kept, call, complaint)


def _check_question(history, oracle, call, verdict):
    """A why-not answer does not tell its version, so it has to be right for one that is allowed."""
    complaints = []
    latest_first = reversed(history.present(call.name, call))
    for capture in sorted(latest_first, key=lambda capture: capture not in history.snapshots):
        if not _finds_its_tables(history, call, capture):
            continue
        changes = workload.changes_felt(call, capture)
        for numbers in _possible_snapshots(history, capture):
            with oracle.holding(capture.facts["table"], numbers), oracle.after(changes):
                complaints.append(_fault_in_explanations(oracle, capture, call))
            if not complaints[-1]:
                verdict.hold(EXPLAINED, True, call, "")
                verdict.figures["why not verdicts"][call.column("verdict")[0]] += 1
                return
    if complaints:
        verdict.hold(EXPLAINED, False, call, complaints[0])
    else:
        verdict.hold(DURABLE, False, call, "a capture that should not be there has answered")


def _possible_snapshots(history, capture):
    if capture in history.snapshots:
        return [history.snapshots[capture] & history.loads[capture.facts["table"]].keys()]
    return _versions_during(history, capture)


def _versions_during(history, capture):
    """A version that has a load also has all that were acknowledged before that one was sent."""
    table = capture.facts["table"]
    needed, allowed = history.bounds(table, capture)
    loads = history.loads[table]
    yield needed
    racing = sorted(allowed - needed, key=lambda number: loads[number].start)
    for place, last in enumerate(racing):
        certain = needed | history.bounds(table, loads[last])[0] | {last}
        for extra in _subsets([number for number in racing[:place] if number not in certain]):
            yield certain | set(extra)


def _subsets(items):
    """Smallest first."""
    sizes = range(len(items) + 1)
    return (subset for size in sizes for subset in itertools.combinations(items, size))


def _fault_in_explanations(oracle, capture, call):
    """Tries every set of operators by brute force. Returns what is wrong, if anything."""

    def relaxed(operators):
        return workload.query(capture.facts, call.facts["least"], operators)

    def matching(sql):
        return f"SELECT FROM ({sql}) answer WHERE ({call.facts['question']})"

    smallest = []
    for operators in map(set, _subsets(workload.OPERATORS)):
        is_new = not any(found <= operators for found in smallest)
        if is_new and oracle.holds(matching(relaxed(operators))):
            smallest.append(operators)
    if smallest in ([], [set()]):
        right = "present" if smallest else "no_source"
        return None if call.column("verdict") == [right] else f"the verdict should be {right}"
    if set(call.column("verdict")) != {"explained"}:
        return f"gave {call.column('verdict')} where {smallest} explain it"
    given = [json.loads(operators) for operators in call.column("operators")]
    if sorted(map(sorted, given)) != sorted(map(sorted, smallest)):
        return f"named {given} where the explanations are {smallest}"
    if given != sorted(given, key=len):
        return "the smallest explanation is not first"
    for operators, sql, row in zip(given, call.column("relaxed_sql"), call.column("row")):
        if not oracle.holds(f"{matching(sql)} AND to_jsonb(answer) = {quote(row)}::jsonb"):
            return f"the relaxed query does not return the matching row {row}"
        if oracle.rows(sql) != oracle.rows(relaxed(operators)):
            return f"the relaxed query is not the query with {operators} relaxed"
    return None
