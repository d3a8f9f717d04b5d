"""A chat without UDP takes its weights from the seed over a dozen lanes. A firewall then forgets one of them. The control forgets none."""
import re
import time
from lib import CONTROL, main
from kit import Machine, Operator, background, bad_line, connections, generate, home, lag, need, ordinary


def scenario():
    file = generate("m", 4, 16, 1, "--slice", "300kB", "--hot-share", "0")
    operator, machine = Operator(ordinary(Machine())).publish(file).run(), ordinary(home())
    machine.router.shape(down="10mbit")
    bad_line(machine.router, 2)
    lag(0.03)
    chat = background(lambda: operator.member("user", machine).ask(file, tokens=60))
    need(lambda: len(connections(machine)) > 6 and machine.bytes()[0] > 4e6, 40, "the lanes")
    busiest = re.findall(r":(\d+) .*\n.*bytes_received:(\d+)", machine.do("ss", "-Htni", "state", "established"))
    port = max(busiest, key=lambda row: int(row[1]) if row != max(busiest, key=lambda r: int(r[1])) else 0)[0]
    CONTROL or machine.drop(f"tcp dport {port}")
    longest, since, had = 0, time.time(), 0
    while not chat.done():
        if (got := machine.bytes()[0]) > had + 200e3:
            since, had = time.time(), got
        longest = max(longest, time.time() - since)
        time.sleep(0.5)
    right, words = chat.result()
    return not right or longest > 12, f"no weights came for {longest:.0f} s; the chat had {words}"


main(scenario)
