"""A chatter comes back with an empty disk while the tracker is cut off for 25 s. A conversation that names the current version must go on (A11, A12, B12).

--control leaves out the cut. With --old, the folder is a backup from before that version."""
import shutil
import signal
import sys
import time
import kit
from kit import net, user, assistant


def script(world, control):
    host, member = net.small_swarm(world, m=net.synthetic(world, "one", "--layers 2 --experts 8"))
    c = member("c")
    c.do("run", "m", "hi", "--max-tokens", 2, check=True)
    kit.sh(f"cp -a {c.dir} {c.dir}.old")
    version = kit.publish(host, net.synthetic(world, "two", "--layers 2 --experts 8 --seed 2"), "m")
    time.sleep(2), c.start("serve")
    first = kit.chat(c, "m", "hello")
    if first["version"] != version:
        raise kit.SetUp(first)
    c.stop(signal.SIGTERM), shutil.rmtree(c.dir)
    "--old" in sys.argv and kit.sh(f"cp -a {c.dir}.old {c.dir}")
    world.filter(add=(cut := [(host, None), (None, host)] * (not control)))
    c.start("serve")
    talk = [user("hello"), assistant(first["text"]), user("go on")]
    turns = {name: kit.background(kit.chat, c, name, talk) for name in (version, version.replace("@", "~"))}
    bare = kit.background(kit.chat, c, "m", "a new conversation")
    time.sleep(25 * (not control))
    world.filter(remove=cut)
    got = {name: turn() for name, turn in turns.items()}
    for name, g in (got | dict(m=bare())).items():
        kit.say(name, g["status"], f"after {g['ended'] - g['began']:.0f} s:", g["error"] or g["label"])
    net.wait_for("the same request to work", lambda: kit.chat(c, version, talk)["whole"], 60)
    failed = [name for name, g in got.items() if not g["whole"]]
    return failed, f"{len(failed)} of 2 turns on the swarm's current version were refused"


kit.main(script)
