"""A donor is paused while a chatter's QUIC handshake with it is half done, since its answers are lost. It must send nothing more.
In the control its answers arrive."""
import time
import kit
from kit import net


def script(world, control):
    host, member = net.small_swarm(world, m=net.synthetic(world, "m", "--layers 4 --experts 100"))
    donor, chatter = member("d"), member("c")
    donor.start("donate", "--disk", "100MB")
    net.wait_for("a whole copy", lambda: net.least_copies(host) == 1)
    world.filter(add=[(donor, chatter)] * (not control))
    with kit.udp_sent(donor) as sent:
        chatter.start("serve")
        kit.background(kit.chat, chatter, "m", "hi", 300)
        net.wait_for("an answer to the chatter", lambda: any(p[1] == chatter.ip for p in sent), 30)
        donor.do("pause", check=True)
        paused = time.time()
        time.sleep(12)
    late = [(round(t - paused, 1), *rest) for t, *rest in sent if t > paused + 1]
    return late, f"over a second after `pause`, the donor sent {len(late)} UDP packets (seconds, to, bytes, first byte): {late}"


kit.main(script)
