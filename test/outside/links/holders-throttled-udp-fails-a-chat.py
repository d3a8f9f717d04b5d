"""The only holder is behind NAT, and its own network begins to let only 32 kbit/s of UDP out to each address.
TCP works. --control blocks UDP."""
from lib import CONTROL, generate, main
from kits.links import Operator, home, stock


def scenario():
    file = generate("m", 2, 8, 1, "--slice", "300kB", "--dense", "1MB")
    operator, machine = Operator().publish(file).run(), home()
    stock(operator, operator.member("donor", machine))
    operator.seed.process.kill()
    chatter, limit = operator.member("chatter"), " limit rate over 4 kbytes/second burst 16 kbytes" * (not CONTROL)
    machine.router.drop(*(f"ip daddr {node.machine.address} meta l4proto udp{limit}" for node in (operator, chatter)))
    right, words = chatter.ask(file, timeout=240)
    return not right, f"with the holder's UDP {'blocked' if CONTROL else 'throttled'}: {words}"


main(scenario)
