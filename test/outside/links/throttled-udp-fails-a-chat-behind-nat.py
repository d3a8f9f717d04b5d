"""A chatter's network lets UDP through at only 32 kbit/s, and the only holder is behind NAT. The control blocks UDP."""
from lib import CONTROL, generate, main
from kits.links import Operator, home, stock


def scenario():
    file = generate("m", 2, 8, 1, "--slice", "300kB", "--dense", "1MB")
    operator, machine = Operator().publish(file).run(), home()
    stock(operator, operator.member("donor", home()))
    operator.seed.process.kill()
    machine.router.drop("meta l4proto udp" + " limit rate over 4 kbytes/second burst 16 kbytes" * (not CONTROL))
    right, words = operator.member("chatter", machine).ask(file)
    return not right, f"with UDP {'blocked' if CONTROL else 'throttled'}: {words}"


main(scenario)
