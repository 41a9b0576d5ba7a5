"""Turns a node's log into a table of what it has coordinated and served. The node needs `cluster::gather=debug`.

    python -m scale.where.digest ALL_UNTIL_UNIX_S <node.log

After that instant it keeps a quarter of the statements, and every node keeps the same. Those that failed have no coordinator's line.
"""

import json
import re
import sys
from datetime import datetime

SUCCESS = "00000"
#: The driver puts its name in each statement.
NAMED = re.compile(r"/\* (\S+) \*/")


def main() -> None:
    all_until = float(sys.argv[1])
    print("statement,role,ended_unix_s,ms,name,outcome,price_us,cost_us")
    for line in sys.stdin:
        event = json.loads(line) if line.startswith("{") and '"elapsed_us"' in line else {}
        statement, named = event.get("span", {}).get("id"), NAMED.search(event.get("sql", ""))
        role = "Coordinator" if named else event.get("role")
        if statement and role and event.get("sqlstate", SUCCESS) == SUCCESS:
            ended = datetime.fromisoformat(event["timestamp"]).timestamp()
            if ended < all_until or statement[-1] in "0123":
                print(statement[-8:], role, f"{ended:.4f}", f"{event['elapsed_us'] / 1e3:.1f}", named[1] if named else "",
                      *(event.get(field, "") for field in ["outcome", "price_us", "cost_us"]), sep=",")


main()
