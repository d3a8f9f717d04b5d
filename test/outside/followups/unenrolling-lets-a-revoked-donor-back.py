"""Two donors share an enrolled invite, and their ids are enrolled too. One id is revoked, and the operator then runs `enrol --remove` on it.
That donor must stay out. --control leaves out the last command."""
import json
from kits.chatter import small
from lib import CONTROL, Node, Swarm, last, main, need, say, wait


def scenario():
    swarm = Swarm(m=small("m", 1)).start()
    op = swarm.operator
    invite = op.do("invite", "club").stdout.strip()
    donors = [Node(f"donor{i}", invite).donate("50MB") for i in range(2)]
    need(lambda: swarm.least("m") == 2, 90, "two copies")
    op.do("enrol", "--present", "0.0.0.0/0")
    op.do("enrol", "club")
    key = next(i["name"] for i in json.loads(op.do("invite", "--list", "--json").stdout)["invites"] if i["enrolled"] and i["name"] != "club")
    op.do("invite", "--revoke", key)
    need(lambda: swarm.least("m") == 1, 20, "the revoked donor to be shut out")
    if not CONTROL:
        say(last(op.do("enrol", "--remove", key, check=False).stderr))
    for donor in donors:
        donor.stop()
    need(lambda: swarm.status()["donors"] == 0, 20, "the tracker to miss both")
    for donor in donors:
        donor.spawn("donate", "--disk", "50MB", *donor.listen)
    need(lambda: swarm.status()["donors"], 20, "a donor to return")
    back = wait(lambda: swarm.status()["donors"] == 2, 8)
    return back, f"with one of two donors revoked, the tracker admits {swarm.status()['donors']}"


main(scenario)
