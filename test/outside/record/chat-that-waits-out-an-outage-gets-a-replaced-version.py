"""A model is replaced while a chatter is cut off. A new conversation waits out the rest of the cut, and has its first token long after the node has the new catalogue.

It must get the new version (B7, B8), or at least be told that its own is replaced (B11). --control sends the request after the cut."""
import re
import time
import kit
from kit import net


def script(world, control):
    shape = "--layers 6 --experts 30 --slice 100kB"
    host, member = net.small_swarm(world, m=net.synthetic(world, "one", shape))
    c = kit.machine(world, "c", down=8, invite=member("other").invite)
    c.start("serve", "--no-fill")
    c.do("show", "m", check=True)
    def catalogue():
        return re.search(r"^kestrel_catalog_version\S* (\S+)", c.get("/metrics")[1], re.M)[1]
    was = catalogue()
    world.filter(add=(cut := [(c, None), (None, c)]))
    new = kit.publish(host, net.synthetic(world, "two", shape + " --seed 2"), "m")
    time.sleep(3)
    words = []
    def ask():
        return kit.background(kit.chat, c, "m", "why do kestrels hover over the sea", stream=True, watch=lambda text: re.search(r'"content":"[^"]', text) and words.append(time.time()))
    turn = None if control else ask()
    time.sleep(12)
    world.filter(remove=cut)
    net.wait_for("the new catalogue", lambda: catalogue() != was, 60)
    heard, had = time.time(), len(net.slices(c, "chatter"))
    got = (turn or ask())()
    if not got["whole"]:
        raise kit.SetUp(got["error"])
    return got["version"] != new, f"the first word came {words[0] - heard:.0f} s after the node, with {had} slices, heard of {new}; it fetched {len(net.slices(c, 'chatter')) - had} more, and answered as {got['label']}"


kit.main(script)
