"""A conversation goes on with a replaced version, which a donor has whole. The chatter's line is down for 25 s, well within --patience.
The turn must wait, as it does in the control, where the version is still the listed one."""
import time
import kit
from kit import net, user, assistant


def script(world, control):
    old, new = (net.synthetic(world, f"m{n}", f"--layers 4 --experts 100 --seed {n}") for n in (1, 2))
    host, member = net.small_swarm(world, m=old)
    donor, chatter = member("d"), member("c")
    donor.start("donate", "--disk", "100MB")
    net.wait_for("a whole copy", lambda: net.least_copies(host) == 1)
    chatter.start("serve", "--no-idle-fetch")
    first = kit.chat(chatter, "m", "hi", 12)
    if not control:
        current = kit.publish(host, new, "m")
        net.wait_for("the new version", lambda: kit.chat(chatter, "m", "hello", 1)["version"] == current)
    messages = [user("hi"), assistant(first["text"]), user("go on")]
    world.filter(add=(cut := [(chatter, None), (None, chatter)]))
    turn = kit.background(kit.chat, chatter, "m", messages, 300)
    time.sleep(25)
    world.filter(remove=cut)
    second = turn()
    time.sleep(10 * (not second["whole"]))
    again = kit.chat(chatter, "m", messages, 300)
    if not again["whole"] or again["version"] != first["version"]:
        raise kit.SetUp(f"the conversation cannot go on at all: {again['error']}")
    return not second["whole"], f"after {second['ended'] - second['began']:.0f} s the turn got {second['status']} {second['error']}; the same request worked later"


kit.main(script)
