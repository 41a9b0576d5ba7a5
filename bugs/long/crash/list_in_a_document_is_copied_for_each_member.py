"""jsonb_array_elements(doc -> 'lines') of one document of 200 kB runs a node of 1 GiB out of memory. The same list in a column of its own takes milliseconds.

Promise: 64 and 119: a value may have 16 MiB, and what is within a limit is accepted. Also 62, if the node passes its limit.
What happens: 53200 for one invoice with 15,000 lines. Time and memory go with the square of the list: 200 invoices of 500 lines take 40 times the control.
Cause: parts in language/src/bind/sets.rs puts the argument's expression, and not a column that holds it, into each member's Element or JsonValueAt.
So it is computed, and kept, once for each member.
Control: the list as a column.
"""

import lab

TABLES = """CREATE TABLE invoices AS SELECT lines, jsonb_build_object('lines', lines) AS doc
FROM (SELECT jsonb_agg(jsonb_build_object('net', n)) AS lines FROM generate_series(1, 15000) n) s"""
QUERY = "SELECT sum((line ->> 'net')::integer) FROM invoices, jsonb_array_elements({}) line"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(sql, "SET statement_timeout = '30s'")
    print("bytes:", lab.must(sql, "SELECT length(doc::text) FROM invoices"))
    right, quick = lab.timed(lab.must, sql, QUERY.format("lines"))
    print(f"as a column: {right} in {quick} s, at a peak of {cluster.peak[0]} MiB")
    got, seconds = lab.timed(lab.run, sql, QUERY.format("doc -> 'lines'"))
    print(f"in a document: {got} in {seconds} s, at a peak of {cluster.peak[0]} MiB")
    assert right == [(15000 * 15001 // 2,)] and quick < 2, "the control fails"
lab.verdict(got != right or seconds > max(1, 30 * quick), "a list's cost goes with the square of its length")
