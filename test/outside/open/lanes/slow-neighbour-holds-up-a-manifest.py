"""Two customers of one provider share its public address. One is throttled to 128 kbit/s, and begins a first chat with a model of 15,000
slices. The other has a fast line, and follows. The tracker's uplink is fast and idle. The control gives the second an address of its own."""
import time
from lib import CONTROL, main
from kit import Carrier, Machine, Operator, background, generate, need


def scenario():
    file = generate("m", 2, 7500, 1, "--slice", "1kB", "--dense", "20kB")
    operator, carrier = Operator().publish(file).run(), Carrier()
    slow, fast = Machine(carrier), Machine() if CONTROL else Machine(carrier)
    slow.shape(down="128kbit")
    background(operator.member("slow", slow).ask, file)
    need(lambda: slow.bytes()[0] > 60e3, 30, "the manifest to begin")
    began = time.time()
    right, words = operator.member("fast", fast).ask(file)
    return not right or time.time() - began > 12, f"beside a slow neighbour, a chat on a fast line had {words}"


main(scenario)
