"""What runs on each machine that is to be a node."""

import base64
import os
import re
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path
from urllib.request import Request, urlopen

from . import second_opinion, store

SQL_PORT, PEER_PORT, HTTP_PORT = 5432, 7400, 8080
COUNTERS = ("exchange_rows_read", "shuffle_retries", "scratch_spilled_bytes", "terms_read_bytes")


def keep_files(run, host, folder):
    """Makes this machine's files and DuckDB's answers for them, unless they are there."""
    from . import data

    files = folder / "files"
    if not (files / "done").exists():
        part = run.keepers.index(host) if host in run.keepers else None
        data.write(files, run.calls, host, part, len(run.keepers))
        if part is not None:
            second_opinion.form(files, run.seed)
        (files / "done").touch()


def serve_files(run, folder):
    """For ever, unless an earlier node's server still does."""
    with suppress(OSError):
        store.serve(folder / "files", set(run.hosts), run.keepers, lambda: usage(run, folder))


def node(run, host, folder):
    """Becomes the node. Each program has a data folder of its own, so that two can be run in turn."""
    data = folder / run.program
    seeds = ",".join(f"{seed}:{PEER_PORT}" for seed in run.hosts[:5])
    command = [run.kit / run.program, "node", "--data", data, "--sql", f"0.0.0.0:{SQL_PORT}"]
    command += ["--http", f"127.0.0.1:{HTTP_PORT}", "--peer", f"{host}:{PEER_PORT}", "--seeds", seeds]
    command += ["--nodes", len(run.hosts) - run.spare, "--shards", 4 * len(run.hosts)]
    command += ["--credentials", run.kit / "credentials", "--password-file", run.kit / "password"]
    s3 = dict(AWS_ENDPOINT=f"http://127.0.0.1:{store.PORT}", AWS_ALLOW_HTTP="true", AWS_SKIP_SIGNATURE="true")
    (folder / "node").write_text(f"{os.getpid()} {data}")
    log = os.open(run.out / f"{run.program}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for stream in (1, 2):
        os.dup2(log, stream)
    os.execve(command[0], [str(part) for part in command], {**os.environ, **s3})


def usage(run, folder):
    """What this machine's node has used so far. The machine's CPU time includes etcd, the files and the network."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    used = {"machine_cpu_s": (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")}
    try:
        pid, data = (folder / "node").read_text().split()
        process = Path("/proc", pid)
        status = dict(re.findall(r"(\w+):\s+(\d+)", (process / "status").read_text()))
        times = (process / "stat").read_text().split()[13:15]
        used |= {
            "cpu_s": sum(map(int, times)) / os.sysconf("SC_CLK_TCK"),
            "resident_mib": int(status["VmRSS"]) >> 10,
            "peak_mib": int(status["VmHWM"]) >> 10,
            "stored_mib": int(subprocess.run(["du", "-sm", data], capture_output=True).stdout.split()[0]),
            "threads": int(status["Threads"]),
            "files": len(os.listdir(process / "fd")),
            "peers": peers(),
        }
        password = base64.b64encode(f"whatif:{(run.kit / 'password').read_text().strip()}".encode()).decode()
        request = Request(f"https://localhost:{HTTP_PORT}/metrics", headers={"Authorization": f"Basic {password}"})
        with urlopen(request, timeout=3, context=ssl.create_default_context(cafile=run.kit / "credentials/ca.pem")) as reply:
            counters = dict(re.findall(r"^whatif_(\w+)_total (\S+)$", reply.read().decode(), re.M))
        used |= {name: float(counters.get(name, 0)) for name in COUNTERS}
    except (OSError, KeyError, IndexError):
        pass
    return used


def peers():
    """How many machines have a connection to or from this one's node."""
    port = f":{PEER_PORT:04X}"
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    is_open = lambda own, other, state: state == "01" and (own.endswith(port) or other.endswith(port))  # noqa: E731
    return len({fields[2].split(":")[0] for fields in sockets if is_open(*fields[1:4])})
