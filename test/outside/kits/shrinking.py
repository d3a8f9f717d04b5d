"""For scripts in which donors shrink."""
import time
from lib import SetUp, Swarm, generate, need


def donor(swarm, i, *flags, ip=None):
    """Starts a donor, by default in a network of its own."""
    node = swarm.member(f"d{i}", ip=ip or f"127.9.{i + 1}.1")
    return node.donate("200MB", *flags)


def size(names):
    return sum(int(name.split("-")[1]) for name in names)


def await_catalogue(swarm, donors):
    need(lambda: all(d.catalogue("donor") == swarm.operator.catalogue("operator") for d in donors), 30, "the catalogue")


def force(caps, apart=0):
    """Forces each donor of some pairs to its cap, some seconds apart, and returns how long all of that took."""
    began, commands = time.time(), []
    for d, cap in caps:
        time.sleep(apart * bool(commands))
        commands.append(d.spawn("config", "disk", str(int(cap)), "--delete-last-copies"))
    if any([c.wait(400) for c in commands]):
        raise SetUp("a forced command failed")
    return time.time() - began


def small(name, seed):
    return generate(name, 4, 25, seed, "--dense", "21kB")


def two_models(count, holders_of_new):
    """Returns a swarm, its trusted donors, and the slices of two models. All donors have "old", and the first few have "new"."""
    swarm = Swarm(old=small("old", 1)).start("--unpaced")
    donors = [donor(swarm, i) for i in range(count)]
    swarm.operator.do("enrol", "--everyone")
    need(lambda: swarm.least("old") == count, 90, "the first model's copies")
    old = donors[0].slices()
    for d in donors[holders_of_new:]:
        d.do("config", "no-idle-fetch", "true")
    time.sleep(1)
    swarm.publish("new", small("new", 2))
    need(lambda: swarm.least("new") == holders_of_new, 90, "the second model's copies")
    return swarm, donors, old, donors[0].slices() - old


def withdraw(swarm, donors, *names):
    for name in names:
        swarm.operator.do("withdraw", name)
    await_catalogue(swarm, donors)
    time.sleep(3)
