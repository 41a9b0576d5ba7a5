"""An upload with a bad value gets 500 and "committed_in_part": true, though nothing was committed.

Promise: docs/http.md, the statement's fault is 400. Only an error after a COMMIT, a PURGE or the like has that flag.
What happens: every failure in the data of a lone `COPY … FROM STDIN` at /api/copy is reported as a partial commit.
With another statement before it, the same upload gets 400.
Cause: `Session::execute` in crates/session/src/session.rs sets `has_committed` once it has `Outcome::CopyIn`, before any data is read.
"""
import json
import urllib.error
import urllib.parse
import urllib.request
import lab


def upload(sql, data):
    address = "http://127.0.0.1:15480/api/copy?" + urllib.parse.urlencode({"sql": sql})
    try: urllib.request.urlopen(urllib.request.Request(address, data, {"Content-Type": "application/octet-stream"}))
    except urllib.error.HTTPError as response:
        error = json.load(response)["error"]
        return response.status, error["code"], error.get("committed_in_part", False)


with lab.Cluster(flags=["--http", "127.0.0.1:15480"]) as cluster:
    ours = cluster.connect()
    lab.must(ours, "CREATE TABLE leaving (customer_id bigint)")
    assert upload("SELECT 1; COPY leaving FROM STDIN", b"1\nx\n") == (400, "22P02", False)
    got = upload("COPY leaving FROM STDIN", b"1\nx\n")
    assert lab.must(ours, "TABLE leaving") == []
    lab.verdict(got != (400, "22P02", False), f"status, code and committed_in_part are {got}")
