"""A chatter without UDP, on a far line that loses 3% of its packets, fetches from the one holder that is up. That donor's owner has set
max-connections to 20. The chatter's router has room for 1,024 flows, and keeps Linux's times. The control leaves the donor's limit alone."""
import time
from lib import CONTROL, main, say
from kit import Listener, Machine, Operator, background, bad_line, connections, generate, home, lag, ordinary, stock


def scenario():
    file = generate("m", 4, 16, 1, "--slice", "1MB", "--hot-share", "0")
    operator = Operator().publish(file).run()
    donor = operator.member("donor", ordinary(Machine()))
    CONTROL or donor.do("config", "max-connections", "20")
    stock(operator, donor)
    operator.seed.stop()
    machine, site = ordinary(home()), Machine()
    Listener(site, 80)
    bad_line(machine.router, 3)
    machine.router.do("nft", "-f", "-", stdin="table ip small {\nchain full { type filter hook forward priority -3; iifname lan ct state new ct count over 1024 drop; }\n}\n")
    lag(0.1)
    user, most, opened = operator.member("user", machine), 0, lambda: int(machine.do("awk", "/^Tcp: [0-9]/ {print $6}", "/proc/net/snmp"))
    pull = background(lambda: user.attempt("pull", "--all", "m", timeout=100))
    while not pull.done():
        entries = int(machine.router.do("sysctl", "-n", "net.netfilter.nf_conntrack_count"))
        most = max(most, entries)
        say(f"{len(connections(machine))} open, {opened()} dialled, {entries} in the router's table, {machine.bytes()} bytes")
        time.sleep(5)
    return most > 300, f"one pull from one donor dialled {opened()} connections, and took {most} entries in the router's table"


main(scenario)
