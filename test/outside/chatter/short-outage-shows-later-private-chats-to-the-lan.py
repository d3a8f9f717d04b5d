"""A private chatter shares a LAN with somebody else's donor. The model's web server is busy during one chat, and then works again.
A later chat must not be fetched from that donor. --control leaves out the outage."""
import time
from lib import CONTROL, SetUp, generate, main, need
from kits.links import Machine, Router, web_swarm

SLICES = 394


def scenario():
    file = generate("m", 6, 64, 1, "--hot-share", "0")
    operator, web, names = web_swarm(file)
    router = Router()
    donor, user = (operator.member(name, Machine(router), KESTREL_NO_LAN="false") for name in ("donor", "user"))
    for node in donor, user:
        node.machine.put("resolv.conf", names.line)
    donor.donate("1GB", "--mirror")
    need(lambda: len(donor.slices()) >= SLICES, 100, "the donor to have all of the model")
    user.start("serve", "--private", "--no-idle-fetch", "--no-fill")
    if not CONTROL:
        web.fault = lambda *_: (503, {}, b"")
    first = user.ask(file, tokens=1)
    web.fault = None
    time.sleep(40)
    user.do("rm", "m")  # The model is so small that the next chat might need nothing.

    before = donor.machine.bytes()[1]
    web.requests.clear()
    second = user.ask(file, prompt="a question that is nobody else's business", tokens=20)
    if not (first[0] and second[0]):
        raise SetUp(f"the chats: {first[1]}; {second[1]}")
    sent = donor.machine.bytes()[1] - before
    if sent <= 200_000 and not web.requests:
        raise SetUp("the second chat fetched nothing")
    return sent > 200_000, f"for a chat 40 s after the outage, the housemate sent {sent / 1e6:.1f} MB, and the web server {sum(r[3] for r in web.requests) / 1e6:.1f} MB"


main(scenario)
