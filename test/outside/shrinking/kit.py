"""Shared by the scripts in this folder."""
import time
from lib import SetUp, need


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
        commands.append(d.spawn("config", "disk", str(int(cap)), "--force"))
    if any([c.wait(400) for c in commands]):
        raise SetUp("a forced command failed")
    return time.time() - began
