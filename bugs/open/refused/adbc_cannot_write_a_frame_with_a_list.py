"""ADBC, and so polars' write_database, cannot create a table from a frame that has a list: 42601.

Promise: 87 and 122. ADBC loads an Arrow table, polars writes a frame, and arrays are PostgreSQL's.
What happens: the driver spells the type as the standard does, `int8 ARRAY`. That is called a syntax error. The statements here are the driver's own.
Cause: the parser (crates/language/src/parse) takes only `[]` in a column's type, and no `ARRAY[3]` in a cast either.
"""

import lab

ROWS = "INSERT INTO {0} VALUES ('{{1,2}}', '{{a}}'); SELECT l::text, s::text FROM {0}"
assert not lab.differences("SELECT 1", ['CREATE TABLE a ("l" int8[], "s" text[]); ' + ROWS.format("a")]), (
    "the control fails"
)
shows = lab.differences(
    "SELECT 1",
    [
        'CREATE TABLE "public" . "b" ("l" int8 ARRAY, "s" text ARRAY); ' + ROWS.format("b"),
        "SELECT CAST('{1.5}' AS numeric(4,2) ARRAY[3])::text",
    ],
)
lab.verdict(shows, "a type that is spelled with ARRAY is a syntax error")
