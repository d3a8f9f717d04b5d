"""A LAN leaves by two public addresses, and the chatter's is banned. One of the swarm's two trackers is silent, and the other
refuses the chatter. It must get nothing from a donor on its LAN. In the control both trackers answer."""
from lib import CONTROL, SetUp, generate, main, need
from kits.links import Machine, Operator, Router, stock


def scenario():
    file = generate("m", 2, 8)
    operator, router = Operator().publish(file).run(), Router()
    second = operator.member("second")
    second.start("tracker", *second.listen)
    operator.do("trackers", "--add", f"{second.id}@{second.machine.address}:{second.port}")
    operator.invite = operator.do("invite").stdout.strip()
    donor, chatter = (operator.member(name, Machine(router), KESTREL_NO_LAN="false") for name in ("donor", "chatter"))
    banned = router.address + "0"
    router.ip(f"addr add {banned}/24 dev eth0")
    router.do("nft", f"insert rule ip router postrouting oifname eth0 ip saddr {chatter.machine.address} snat to {banned}")
    stock(operator, donor)
    operator.do("ban", f"{banned}/32")
    need(lambda: donor.catalogue("donor") == second.catalogue("tracker") == operator.catalogue("tracker") == operator.catalogue("operator"), 30, "the ban to spread")
    if not CONTROL:
        second.machine.drop("meta l4proto { tcp, udp }")
    right, words = chatter.ask(file, "--patience", "20s")
    if "a tracker refuses" not in chatter.log():
        raise SetUp("no tracker told the chatter of its ban")
    return right or chatter.cached(), f"the banned newcomer got {len(chatter.cached())} slices; {words}"


main(scenario)
