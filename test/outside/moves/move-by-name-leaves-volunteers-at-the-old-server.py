#!/usr/bin/env python3
"""B7, B8 and E7, and the guide: "Leave the old server up for a while. Volunteers hear of the move from it and then leave it."

The swarm was made with a host name, as in the guide. The operator moves the server, points the name at the new one, and runs `trackers --add` with that name. The listed
address is the same, so volunteers stay with the old server and get a replaced version as confirmed. --control stops the old server after the move."""
from lib import *


def test():
    def point_name_at(ip):
        with open(path("hosts"), "w") as hosts:
            hosts.write(f"127.0.0.1 localhost\n{ip} swarm.example.org\n")

    point_name_at(OLD_IP)
    subprocess.run(["mount", "--bind", path("hosts"), "/etc/hosts"], check=True)
    move = Move("swarm.example.org")
    move.copy_folder()
    point_name_at(NEW_IP)
    move.readdress("swarm.example.org")
    move.host(move.new)
    time.sleep(20)
    if CONTROL:
        move.old.stop()
    return move.verdict()


enter_namespace()
main(test)
