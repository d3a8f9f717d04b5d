"""A chatter with max-connections 100 and no UDP pulls from the seed and three donors, over a far line that loses packets. The control loses none."""
import time
from lib import CONTROL, main
from kit import Machine, Operator, background, bad_line, connections, generate, home, lag, ordinary, stock


def scenario():
    file = generate("m", 4, 16, 1, "--slice", "1MB", "--hot-share", "0")
    operator = Operator(ordinary(Machine())).publish(file).run()
    stock(operator, *(operator.member(f"donor{n}", ordinary(Machine())) for n in range(3)))
    machine, most = ordinary(home()), 0
    machine.router.shape(down="30mbit")
    bad_line(machine.router, 0 if CONTROL else 4)
    lag(0.1)
    user = operator.member("user", machine)
    user.do("config", "max-connections", "100")
    pull = background(lambda: user.attempt("pull", "--all", "m", timeout=30))
    while not pull.done():
        most = max(most, sum(port != operator.port for _, _, port in connections(machine)))
        time.sleep(0.5)
    return most > 100, f"with max-connections 100, a pull held {most} connections to its four sources"


main(scenario)
