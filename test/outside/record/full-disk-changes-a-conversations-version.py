"""Another program fills a chatter's disk. Three turns succeed, `serve` is stopped cleanly, room is made, and the operator replaces the model.
The conversation must go on with its own version, or be refused."""
import os
import signal
import kit
from kit import net, user, assistant


def script(world, control):
    old, new = (net.synthetic(world, f"m{n}", f"--layers 2 --experts 8 --seed {n}") for n in (1, 2))
    host, member = net.small_swarm(world, m=old)
    chatter = member("c")
    disk = net.Disk(world, chatter.dir)
    chatter.start("serve")
    chatter.do("pull", "m", "--all", check=True)
    filler = kit.fill(disk, 1_500_000_000 * control)
    messages = [user("hello")]
    for _ in range(3):
        first = kit.chat(chatter, "m", messages, 40)
        if not first["whole"]:
            return False, f"the turn was refused: {first['error']}"
        messages += [assistant(first["text"]), user("go on")]
    kit.say("serve exited with", chatter.stop(signal.SIGTERM))
    os.remove(filler)
    current = kit.publish(host, new, "m")
    chatter.start()
    net.wait_for("the new version", lambda: kit.chat(chatter, "m", "hi")["version"] == current)
    last = kit.chat(chatter, "m", messages)
    return last["whole"] and last["version"] != first["version"], f"three whole replies came from {first['version']}; the next turn got {last['status']} from {last['label']}"


kit.main(script)
