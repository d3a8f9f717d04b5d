#!/usr/bin/env python3
"""A swarm is set up on one machine, and its folder is copied to the server, which later bans a network. While the server is down, the operator publishes
a new version on the first machine, and runs a seed there. The server returns and refuses that change. A volunteer must still be able to chat.

Control: the change is a ban."""
import time
from lib import CONTROL, Host, Node, last, main, need
from kits.signing import await_behind, backup, reply_of, small, status


def scenario():
    v1, v2 = small("v1", 1), small("v2", 2)
    first = Host(v1)
    server = Node("server", port=first.port)
    backup(first, server.dir)
    server.start("host", *server.listen, "--new-swarm")
    for name in ("alice", "bob"):
        Node(name, first.invite).donate("50MB")
    need(lambda: status(server).get("donors") == 2, 90, "the donors to count")
    server.do("ban", "198.51.100.0/24")
    need(lambda: server.catalogue("tracker") == server.catalogue("operator"), 30, "the ban")
    server.stop()
    first.do(*(("ban", "203.0.113.0/24") if CONTROL else ("publish", v2, "--name", "m", "--no-profile")))
    seed = Node("seed")
    seed.command = first.command
    seed.start("seed", *seed.listen, "--advertise", f"{seed.ip}:{seed.port}")
    server.start("host", *server.listen)
    await_behind(server)
    seed.stop()
    time.sleep(3)
    chat = Node("user", first.invite).chat("m", "--patience", "30s")
    failed = chat.stdout not in (reply_of(v1), reply_of(v2))
    return failed, "beside the tracker, its seed and two donors, the chat " + (f"failed: {last(chat.stderr)}" if failed else "worked")


main(scenario)
