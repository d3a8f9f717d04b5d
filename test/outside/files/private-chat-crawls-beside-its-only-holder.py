"""A web model has been taken down, and a donor in the user's own home has all of it. A private chat must get its weights within
seconds. --control leaves out --private."""
from lib import CONTROL, generate, main, need
from kits.links import Machine, Router, web_swarm

SLICES = 394


def scenario():
    file = generate("m", 6, 64, 1, "--hot-share", "0")
    operator, web, names = web_swarm(file)
    router = Router()
    donor, user = (operator.member(name, Machine(router)) for name in ("donor", "user"))
    for node in donor, user:
        node.machine.put("resolv.conf", names.line)
    donor.donate("1GB", "--mirror")
    need(lambda: len(donor.slices()) == SLICES, 120, "the donor to have all of the model")
    web.fault = lambda *_: (404, {}, b"")

    right, words = user.ask(file, *["--private"] * (not CONTROL), timeout=70)
    return not right, f"{words}, with {len(user.cached())} slices fetched"


main(scenario)
