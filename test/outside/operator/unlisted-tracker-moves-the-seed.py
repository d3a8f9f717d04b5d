#!/usr/bin/env python3
"""When the tracker's key is lost, `host` leaves the swarm's ports for the default ones, so not even the seed can be reached. --control keeps the key."""
from lib import *


def scenario():
    model, op = generate("m", 2, 8), Node("operator")
    op.do("init", f"127.0.0.1:{op.port}")
    op.do("publish", model, "--name", "m", "--no-profile")
    invite = op.do("invite").stdout.strip()
    if not CONTROL:
        shutil.rmtree(f"{op.dir}/tracker")
    op.process = op.spawn("host", "--json")
    line = op.process.stdout.readline()
    got = chat(Node("newcomer", invite), "m", patience="20s")
    told = "trackers --add" in op.log()
    failed = got.stdout != reference(model)
    return failed and not told, f"host listens on {line and json.loads(line)['port']} for a swarm at {op.port}, {'names' if told else 'does not name'} `trackers --add`, and a newcomer " + (f"fails: {last(got.stderr)}" if failed else "chats")


main(scenario)
