# `jsonb_array_elements(invoice -> 'lines')` over one invoice of 385 kB gets 53200 on a node of 1 GiB

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** With four of 4,000 lines it takes 100 times as long as it need, and 600 MiB. `unnest(string_to_array(…))`, `string_to_table` and
`jsonb_to_recordset(doc -> 'x')` grow by the square too.

**Cause.** Binder::parts (language/src/bind/sets.rs) copies the argument's *expression* into the column that picks each part, above the series. So `invoice ->
'lines'` is computed, and its result copied, once for each element, 8,192 at a time. Only a bare column or a constant is split once.

**Fix.** None yet.

**Test.** `bugs/long/refused/argument_of_unnest_is_computed_for_each_element.py`, which is expected to fail.
