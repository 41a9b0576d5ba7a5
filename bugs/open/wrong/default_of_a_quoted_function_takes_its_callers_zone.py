"""The default of a function's parameter moves with its caller's time zone, if the function's body is a string.

Promise: 135 and 143. PostgreSQL reads a default when the function is made, however the body is written.
What happens: with DEFAULT '2026-02-01' made in New York, a reader in Tokyo counts a call of 31 January (New York) too.
Cause: tables/src/write_out.rs skips with_literals_as_stored for the whole definition of a quoted function, which has the defaults beside the body.
Control: the same function with RETURN.
"""

import lab

HEAD = "(at timestamptz, since timestamptz DEFAULT '2026-02-01') RETURNS boolean LANGUAGE sql STABLE"
TABLES = f"""SET TIME ZONE 'America/New_York'; CREATE TABLE calls (at timestamptz); INSERT INTO calls VALUES ('2026-01-31 20:00'), ('2026-02-01 08:00');
CREATE FUNCTION is_new{HEAD} AS 'SELECT at >= since'; CREATE FUNCTION is_new_too{HEAD} RETURN at >= since; SET TIME ZONE 'Asia/Tokyo'"""

assert not lab.differences(TABLES, ["SELECT count(*) FROM calls WHERE is_new_too(at)"]), "the control fails"
lab.verdict(
    lab.differences(TABLES, ["SELECT count(*) FROM calls WHERE is_new(at)"]) > 0,
    "a function's default is read in the caller's zone",
)
