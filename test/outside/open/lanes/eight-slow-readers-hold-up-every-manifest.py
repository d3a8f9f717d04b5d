"""Eight chatters in different networks, each on 128 kbit/s, begin a first chat with a model of 15,000 slices. One on a fast line follows.
The tracker's uplink is fast and idle. The control has seven slow ones."""
import time
from lib import CONTROL, main
from kit import Machine, Operator, background, generate, need


def scenario():
    file = generate("m", 2, 7500, 1, "--slice", "1kB", "--dense", "20kB")
    operator = Operator().publish(file).run()
    fast, *slow = (Machine() for _ in range(8 if CONTROL else 9))
    for machine in slow:
        machine.shape(down="128kbit")
        background(operator.member(machine.name, machine).ask, file)
    need(lambda: all(machine.bytes()[0] > 60e3 for machine in slow), 30, "the manifests to begin")
    began = time.time()
    right, words = operator.member("fast", fast).ask(file)
    return not right or time.time() - began > 12, f"beside {len(slow)} slow readers, a chat on a fast line had {words}"


main(scenario)
