"""A chatter loses power in the middle of a conversation's first reply. The client keeps what it has got, and the operator replaces the model.
The conversation must go on with its own version, or be refused. The control kills the process, and leaves the disk alone."""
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
    kit.chat(chatter, "m", "an earlier conversation")
    disk.sync()

    def cut(seen):
        if len(seen) > 20000 and chatter.process.poll() is None:
            chatter.send(signal.SIGSTOP)
            control or disk.lose_power()
            chatter.stop()
    first = kit.chat(chatter, "m", "tell me a long story", 100000, stream=True, watch=cut)
    if first["whole"] or len(first["text"]) < 200:
        raise kit.SetUp(f"the reply was not cut: {first['error']} {len(first['text'])}")
    disk.remount()
    current = kit.publish(host, new, "m")
    chatter.start()
    net.wait_for("the new version", lambda: kit.chat(chatter, "m", "hi")["version"] == current)
    second = kit.chat(chatter, "m", [user("tell me a long story"), assistant(first["text"]), user("go on")])
    return second["whole"] and second["version"] != first["version"], f"{len(first['text'])} bytes came from {first['version']}; the next turn got {second['status']} from {second['label']}"


kit.main(script)
