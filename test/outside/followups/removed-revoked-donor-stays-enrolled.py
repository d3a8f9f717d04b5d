"""The operator revokes a donor, and then runs `enrol --remove` once on each enrolled name, the invite last.
None may stay enrolled. --control removes the invite first."""
import json
from kits.chatter import small
from lib import CONTROL, Node, Swarm, main, need, say


def scenario():
    swarm = Swarm(m=small("m", 1)).start()
    op = swarm.operator
    def enrolled():
        return [i["name"] for i in json.loads(op.do("invite", "--list", "--json").stdout)["invites"] if i["enrolled"]]
    Node("donor", op.do("invite", "club").stdout.strip()).donate("50MB")
    need(lambda: swarm.least("m") == 1, 90, "a copy")
    op.do("enrol", "--present", "0.0.0.0/0")
    op.do("enrol", "club")
    key = next(name for name in enrolled() if name != "club")
    op.do("invite", "--revoke", key)
    need(lambda: swarm.least("m") == 0, 20, "the revoked donor to be shut out")
    for name in ("club", key) if CONTROL else (key, "club"):
        say(op.do("enrol", "--remove", name).stderr)
    return bool(enrolled()), f"each removal exits 0, and these are still enrolled: {enrolled()}"


main(scenario)
