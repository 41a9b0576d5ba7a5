"""Makes the folders of another cluster. It has a network of its own, so its addresses can be ours."""

import shutil
import sys
import time

from ..session import connect, seems_whole_to
from .disk import run

# More than the cluster under test will have seen, so that its catalog passes for the later one.
WRITES, RESTARTS = 300, 2


def main(binary, data, credentials, size, port):
    run("ip", "link", "set", "lo", "up")
    shutil.copytree(credentials, f"{data}/credentials")
    address = f"127.0.0.1:{port}"
    for restart in range(RESTARTS):
        run(binary, "cluster", "up", "--nodes", size, "--data", data, "--port", port)
        while not seems_whole_to(address, int(size)):
            time.sleep(0.3)
        with connect(address) as connection:
            for n in range(WRITES // RESTARTS):
                connection.execute(f"CREATE TABLE earlier_{restart}_{n} (id integer)")
        run(binary, "cluster", "down", "--data", data)


if __name__ == "__main__":
    main(*sys.argv[1:])
