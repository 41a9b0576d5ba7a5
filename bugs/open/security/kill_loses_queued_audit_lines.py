"""A kill loses the audit lines that wait for a stalled reader, though their statements were answered.

Promise (promises/list.md, P60): every statement gets an audit line.
What happens: the log is a pipe that nobody reads. Once it is full, an administrator still queries a system view. The node is killed,
and the pipe has no line of that.
Cause: crates/server/src/log.rs queues in memory the lines that no statement waits for.
"""
import subprocess

import lab

cluster = lab.Cluster()
command = [lab.WHATIF, "node", "--data", cluster.data(0), "--sql", f"127.0.0.1:{cluster.port}", "--memory-mib", "512"]
node = cluster.procs[0] = subprocess.Popen(command, stderr=subprocess.PIPE, start_new_session=True)
assert cluster.wait(0)
db = cluster.connect()
lab.must(db, "CREATE TABLE t (n integer)"), lab.must(db, "SELECT name AS before_the_stall FROM whatif.tables")
assert any("53000" in lab.run(db, "TABLE t") for _ in range(5000)), "the pipe never fills"
answer = lab.run(db, "SELECT name AS during_the_stall FROM whatif.tables")
cluster.kill(0)
log = node.stderr.read()
assert b"before_the_stall" in log, "the control fails"
lab.verdict(not lab.failed(answer) and b"during_the_stall" not in log, f"a statement gave {answer}, and has no line")
