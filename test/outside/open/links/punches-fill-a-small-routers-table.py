"""A home's router has room for 1,024 flows, keeps an unanswered one for two minutes, and refuses new ones while it is full.
A chat runs beside donors behind symmetric NATs, and a second follows it. The seed has everything. The control turns the punches off."""
import socket
import time
from lib import CONTROL, main
from kit import Listener, Machine, Operator, background, generate, home, need


def scenario():
    file, other = generate("m", 4, 16, 1, "--slice", "400kB", "--hot-share", "0"), generate("other", 2, 8, 2)
    operator = Operator().publish(file).run()
    operator.member("observer").start("serve", "--no-relay")  # It tells the others what kind of NAT they are behind.
    time.sleep(2)
    donors = [operator.member(f"donor{n}", home("masquerade fully-random")).donate("1GB") for n in range(6)]
    need(lambda: all(len(d.slices()) > 20 for d in donors), 90, "the donors' copies")
    operator.publish(other, name="other")
    machine, site = home(), Machine()
    Listener(site, 80)
    machine.router.shape(down="4mbit")
    machine.router.do("sysctl", "-qw", "net.netfilter.nf_conntrack_udp_timeout=120")
    machine.router.do("nft", "-f", "-", stdin="table ip small {\nchain full { type filter hook forward priority -3; iifname lan ct state new ct count over 1024 drop; }\n}\n")
    housemate, user, refusals = Machine(machine.router), operator.member("user", machine), []
    if CONTROL:
        user.do("config", "max-connections", "99")

    def browse():
        while True:
            try:
                socket.create_connection((site.address, 80), 2).close()
                time.sleep(2)
            except OSError:
                refusals.append(time.time())
    background(housemate.inside, browse)
    first = user.ask(file, tokens=40)
    second = user.ask(other, model="other")
    return not (first[0] and second[0]), f"the first chat: {first[1]}; a housemate could make no connection for {2 * len(refusals)} s; the second chat: {second[1]}"


main(scenario)
