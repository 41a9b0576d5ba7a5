"""`jsonb_array_elements(invoice -> 'lines')` over one invoice of 385 kB gets 53200 on a node of 1 GiB. With four of 4,000 lines it takes 100 times
as long as it need, and 600 MiB. `unnest(string_to_array(…))`, `string_to_table` and `jsonb_to_recordset(doc -> 'x')` grow by the square too.

Promises: 64 (what is within a limit is accepted: JSON may have 16 MiB) and 119 (every listed function).
Cause: Binder::parts (language/src/bind/sets.rs) copies the argument's *expression* into the column that picks each part, above the series.
So `invoice -> 'lines'` is computed, and its result copied, once for each element, 8,192 at a time. Only a bare column or a constant is split once.
"""

import lab

TABLE = """CREATE TABLE invoices AS SELECT jsonb_build_object('lines', jsonb_agg(jsonb_build_object('quantity', g, 'price', g % 7))) AS invoice
FROM generate_series(1, 12000) g"""
TOTAL = "SELECT sum((line ->> 'quantity')::int) FROM "
CONTROL = TOTAL + "(SELECT invoice -> 'lines' AS lines FROM invoices OFFSET 0) i, jsonb_array_elements(lines) line"
QUERY = TOTAL + "invoices, jsonb_array_elements(invoice -> 'lines') line"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLE), lab.must(sql, "SET statement_timeout = '30s'")
    print("bytes:", lab.must(sql, "SELECT length(invoice::text) FROM invoices"))
    right, quick = lab.timed(lab.must, sql, CONTROL)
    print("control", right, quick, "s,", cluster.peak[0], "MiB")
    assert right == [(12000 * 12001 // 2,)], "the control fails"
    got, took = lab.timed(lab.run, sql, QUERY)
    print("query  ", got, took, "s,", cluster.peak[0], "MiB")
lab.verdict(got != right or took > 20 * quick + 1, "the lines of one small invoice cannot be summed")
