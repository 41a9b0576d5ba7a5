"""A node whose log goes to a pipe answers a statement that the pipe has no room for yet. If it is then killed, no line is left.

Promise: the log is "the record of who asked what" (docs/operating.md).

Cause: such lines wait in the node's memory, so that a reader who stalls does not stop the node.
"""
import subprocess
from lab import WHATIF, Cluster, must, verdict

cluster = Cluster()
command = [WHATIF, "node", "--data", cluster.data(0), "--sql", f"127.0.0.1:{cluster.port}", "--memory-mib", "512"]
node = cluster.procs[0] = subprocess.Popen(command, stderr=subprocess.PIPE, pipesize=64 << 10, start_new_session=True)
assert cluster.wait(0)
session = cluster.connect()
must(session, "CREATE TABLE salaries AS SELECT generate_series(1, 9) AS pay")
for _ in range(20): must(session, f"SELECT '{'x' * 4000}'")
print("the client has read", must(session, "SELECT max(pay) FROM salaries"))
cluster.kill(0)
log = node.stderr.read()
assert b"CREATE TABLE salaries" in log
verdict(b"max(pay)" not in log, "a killed node loses the lines that its log's reader had yet to take")
