"""A Parquet file of 400 kB, whose column is nested 50,000 deep, aborts the node. Any analyst can send one.

Promise: 62, 29 and 124. No statement stops the others, a panic fails only its statement, and JSON past 1,000 levels gets 54001.
What happens: `COPY … FROM STDIN (FORMAT parquet)` into a temporary table ends the process: "has overflowed its stack". A depth of 20 loads.
Cause: crates/lake/src/parquet_file/ranges.rs, `footer`, hands the schema to the library, which recurses for each level, as `leaves` and `of_part` do. Nothing bounds the depth.
"""

import time
import lab
import psycopg


def nested(depth):
    """A Parquet file without rows, whose one column is a struct in a struct, so many times. Its footer is in Thrift's compact form."""
    count, size = depth + 2, b""
    while count > 127:
        count, size = count >> 7, size + bytes([count & 127 | 128])
    root, group, leaf = b"\x48\x01r\x15\x02\0", b"\x35\x02\x18\x01v\x15\x02\0", b"\x15\x02\x25\x02\x18\x01v\0"
    footer = b"\x15\x02\x19\xfc" + size + bytes([count]) + root + group * depth + leaf + b"\x16\0\x19\x0c\0"
    return b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1"


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(admin := cluster.connect(), "CREATE USER ada PASSWORD 'a made-up password'")

    def load(depth):
        ada = cluster.connect(user="ada", password="a made-up password")
        lab.must(ada, "CREATE TEMPORARY TABLE t (v jsonb)")
        try:
            with ada.cursor().copy("COPY t FROM STDIN (FORMAT parquet)") as copy:
                copy.write(nested(depth))
            outcome = "loaded"
        except psycopg.Error as error:
            outcome = f"ERROR {error.sqlstate}: {str(error)[:70]}"
        time.sleep(1)
        print(f"{depth} levels: {outcome}; another session gets {lab.run(admin, 'SELECT 1')}")
        return outcome

    assert load(20) == "loaded", "the control fails"
    load(50000), cluster.alive(0) and load(1000000)
    if shows := not cluster.alive(0):
        print(cluster.log(0, 2))
lab.verdict(shows, "a deeply nested Parquet file aborts the node")
