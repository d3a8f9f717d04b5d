"""The project's small Internet of namespaces (test/outside/kits/links.py), with homes whose UDP is blocked and whose lines lose packets."""
import socket
import struct
import fcntl
import os
import queue
import sys
import time

sys.path.insert(0, os.path.join(os.environ["KESTREL_SRC"], "test/outside/kits"))
from links import Carrier, ENV, Handler, KESTREL, Listener, Machine, Member, Names, Node, Operator, Proxy, ROOT, Router, Server, SetUp, Web, background, generate, home, last, need, proxy_is_led_home, reference, sh, stock, tmpfs, web_swarm  # noqa: F401


def ordinary(machine):
    """Gives a machine no BBR, as most have none, and send packets one by one. Returns it."""
    machine.ip("link set eth0 gso_max_segs 1")
    gateway = f"{machine.router.inside_net}.1" if machine.router else "198.18.0.1"
    machine.ip(f"route replace default via {gateway} dev eth0 onlink congctl lock cubic")
    return machine


def bad_line(machine, loss_percent, *more):
    """Drops all UDP, and some of the long TCP packets."""
    machine.drop("meta l4proto udp", f"meta length > 500 numgen random mod 1000 < {int(loss_percent * 10)}", *more)


def connections(machine):
    """The established TCP connections to other machines, as (own port, far address, far port)."""
    rows = [line.split() for line in machine.do("cat", "/proc/net/tcp", "/proc/net/tcp6").splitlines()]
    found = [(int(r[1][-4:], 16), socket.inet_ntoa(bytes.fromhex(r[2][-13:-5])[::-1]), int(r[2][-4:], 16)) for r in rows if r[3] == "01"]
    return [c for c in found if not c[1].startswith("127.")]


def lag(seconds):
    """Delays every packet that crosses the backbone."""
    tunnel, held = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(tunnel, 0x400454CA, struct.pack("16sH22x", b"lag", 0x1001))  # TUNSETIFF, for bare IP packets.

    def take():
        while packet := os.read(tunnel, 65536):
            held.put((time.time() + seconds, packet))

    def give():
        for due, packet in iter(held.get, None):
            if (left := due - time.time()) > 0:
                time.sleep(left)
            os.write(tunnel, packet)
    background(take), background(give)
    sh("sysctl", "-qw", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.lag.rp_filter=0")
    sh("ip", "-batch", "-", stdin="link set lag up txqueuelen 10000\nroute add default dev lag table 7\nrule add iif net lookup 7\n")
