#!/usr/bin/env python3
"""A banned stranger sends 70 MB of junk to the tracker's port of a `host --monthly-cap 50MB`. Then a friend chats.

The junk is UDP that begins with the byte 2. With --http it is requests to the page that `share` serves on that port.
With --control it is UDP that begins with the byte 0."""
from lib import *

HTTP = "--http" in sys.argv
UDP_JUNK = """
import socket, sys, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for n in range(50000):
    s.sendto(bytes([int(sys.argv[3])]) + bytes(1399), (sys.argv[1], int(sys.argv[2])))
    time.sleep(0.004 * (n % 20 == 0))
"""
HTTP_JUNK = """
import socket, sys, time
for n in range(400):
    try:
        with socket.create_connection((sys.argv[1], int(sys.argv[2])), 5) as s:
            s.sendall(b"POST / HTTP/1.1\\r\\nHost: x\\r\\nContent-Length: 200000\\r\\n\\r\\n" + bytes(200000))
            s.recv(999)
    except OSError:
        pass
    time.sleep(0.03)
"""


def test():
    net, file = Internet(), generate(*SMALL)
    server, stranger = net.host(), net.host()
    swarm = Swarm(server, file)
    swarm.op.do("ban", stranger.addr)
    if HTTP:
        host = swarm.op
        server.spawn(*host.base, "share", file, "--name", "m", "--no-profile", "--monthly-cap", "50MB", "--address", f"{server.addr}:{PORT}", stdout=open(f"{host.dir}/log", "w"), stderr=subprocess.STDOUT)
        link = need(until(lambda: re.search(r"(http://\S+/kestrel\S+)", host.log()), 30), host.log())[1]
    else:
        swarm.run("host", PORT + 30, "--new-swarm", "--monthly-cap", "50MB")
    stranger.do(sys.executable, "-c", HTTP_JUNK if HTTP else UDP_JUNK, server.addr, str(PORT), "0" if CONTROL else "2")
    time.sleep(5)
    ok, what = Node(net.host(), link if HTTP else swarm.invite).chat(file, "hello", "--patience", "15s")
    return ok, f"after 70 MB of junk from a banned address, a friend's chat: {what}"


main(test)
