"""An upload is refused if its statements do not fit in an address, as the workbench's do for 400 long headings.

Promise: docs/workbench.md, a file becomes a table.
Cause: /api/copy takes its statements in the query string.
"""
import urllib.parse
import urllib.request
import lab


def upload(table, count):
    columns = ",\n".join(f'  "{"ü" * 28}_{number}" integer' for number in range(count))
    sql = f"CREATE TABLE {table} (\n{columns}\n);\nCOPY {table} FROM STDIN (FORMAT csv)"
    address = "http://127.0.0.1:15480/api/copy?" + urllib.parse.urlencode({"sql": sql})
    request = urllib.request.Request(address, b",".join([b"1"] * count), {"Content-Type": "application/octet-stream"})
    try: return urllib.request.urlopen(request).status
    except OSError as error: return error


with lab.Cluster(flags=["--http", "127.0.0.1:15480"]):
    assert upload("narrow", 40) == 200
    got = upload("wide", 400)
    lab.verdict(got != 200, f"an upload of 400 columns gives {got}")
