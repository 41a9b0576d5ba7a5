"""Holds each packet that is routed to a tun device for a while. Not every kernel has netem."""

import fcntl
import heapq
import os
import random
import select
import struct
import sys
import time

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000

# Each way. The jitter also reorders packets.
DELAY_S = (0.04, 0.16)


def main(device):
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", device.encode(), IFF_TUN | IFF_NO_PI))
    held = []
    while True:
        wait_s = max(0, held[0][0] - time.monotonic()) if held else None
        if select.select([tun], [], [], wait_s)[0]:
            heapq.heappush(held, (time.monotonic() + random.uniform(*DELAY_S), os.read(tun, 65536)))
        while held and held[0][0] <= time.monotonic():
            os.write(tun, heapq.heappop(held)[1])


if __name__ == "__main__":
    main(sys.argv[1])
