#!/usr/bin/env python3
"""B7, B8 and B11: a new conversation gets the newest version, and an old server confirms nothing.

The operator also runs `serve` from the server's data folder. The server is moved as the guide says, to another IP address with the same port. That chatter looks for
the moved tracker on its own machine too, and takes the old one for it. It gets a replaced version as confirmed. --control runs it from a folder of its own."""
from lib import *


def test():
    move = Move()
    own = Machine("own" if CONTROL else "old")
    move.launch(own, f"{OLD_IP}:{own.port}", "serve", "--join", move.invite)
    need(api_chat(own, "m")["kestrel"]["version"] == move.first, "the first chat failed")
    move.copy_folder()
    move.readdress()
    time.sleep(5)
    move.host(move.new)
    time.sleep(20)
    move.new.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    time.sleep(30)
    got = api_chat(own, "m").get("kestrel", {})
    return got.get("version") == move.first, f"30 s after the replacement of {move.first}, a new conversation got {got}"


enter_namespace()
main(test)
