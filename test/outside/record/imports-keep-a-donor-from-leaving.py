"""The seed is away, seven enrolled donors have imported the model, and another has room for it. A donor with the only stored copy leaves.
An import is no anchor, so `leave` can free the disk only by handing its copy on, as it does in the control, where nobody has imported."""
import time
import kit
from kit import net


def script(world, control):
    path = net.synthetic(world, "m", "--layers 8 --experts 100")
    host, member = net.small_swarm(world, m=path)
    leaver, heir, *others = nodes = [member(f"d{i}") for i in range(9)]
    for n in nodes:
        n.invite = host.do("enrol", n.name, check=True).stdout.strip()
    leaver.start("donate", "--disk", "100MB", "--max-upload", "10Mbit")
    net.wait_for("a whole copy", lambda: net.least_copies(host) == 1)
    for n in [] if control else others:
        kit.sh(f"cp {path} {path}.{n.name}")
        n.do("import", "m", f"{path}.{n.name}", check=True)
        n.start("donate", "--disk", "100MB", "--max-upload", "10Mbit")
    net.wait_for("the imports to count", lambda: control or net.least_copies(host) == len(others) + 1, 150)
    host.stop(), host.start("tracker", "--new-swarm")
    heir.start("donate", "--disk", "100MB", "--max-upload", "10Mbit")
    had, began = len(net.slices(leaver)), time.time()
    done = leaver.do("leave")
    return done.returncode, f"after {time.time() - began:.0f} s leave gave {done.returncode} and kept {len(net.slices(leaver))} of {had} slices, of which the donor with room has {len(net.slices(heir))}"


kit.main(script)
