"""A fuzzer for cost, as `whatif-bench fuzz` is one for answers.

Each seed draws a schema with millions of skewed rows (`schema`), and a report over it with classes and scenarios (`case`).
The report is run, captured and asked on one core (`measure`), and whatever costs too much is shrunk to a script (`run`).
A capture is held against the dearer of its query and that query without the filters that scenarios can open.
"""
