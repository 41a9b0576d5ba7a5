"""A JSON file of 2 MB, whose events each have two of 600 keys, cannot be loaded on a node of 512 MiB: 53200.

Promise: 173 and 64. JSON makes a row of each object, with defaults for missing keys; a table can have 1,600 columns.
What happens: the load fails for memory. The same objects load if spaces pad each to 500 bytes.
Cause: crates/load/src/json/objects.rs cuts chunks by bytes alone, and crates/load/src/json/mod.rs, `rows`, takes 16 bytes for each column of each of a chunk's 50,000 objects.
"""

import os
import lab

FILES, ROWS = f"{lab.LAB}/files", 100000
os.makedirs(FILES)


def is_loaded(name, width):
    with open(f"{FILES}/{name}.json", "w") as file:
        file.writelines(f'{{"id":{i},"k{i % 600}":1}}'.ljust(width) + "\n" for i in range(ROWS))
    with lab.Cluster(flags=["--memory-mib", "512", "--import-folder", FILES]) as cluster:
        outcome = cluster.sql(0, f"COPY events FROM '{file.name}' (FORMAT json, INFER)")
        print(f"{name} ({os.path.getsize(file.name)} bytes): {outcome}; peak {cluster.peak[0]} MiB")
        return outcome == f"COPY {ROWS}"


assert is_loaded("padded", 500), "the control fails"
lab.verdict(not is_loaded("usual", 0), "a small file of sparse objects gets 53200")
