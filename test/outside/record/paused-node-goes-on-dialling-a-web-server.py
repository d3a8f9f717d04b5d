"""`serve` pulls a model whose web server has gone silent, and is paused. It must send no more requests for connections.
The control has no pull waiting."""
import re
import subprocess
import time
import kit
from kit import net


def script(world, control):
    web = world.node("www")
    net.synthetic(world, "www/m", "--layers 4 --experts 16")
    host, member = net.small_swarm(world, other=net.synthetic(world, "other", "--layers 1 --experts 4"))
    kit.publish(host, kit.serve_files(web) + "/m.gguf", "m", "--trust-http")
    node = member("c")
    node.start("serve")
    world.filter(add=[(None, web)])
    control or kit.background(node.do, "pull", "m", "--all")
    time.sleep(4)
    node.do("pause", check=True)
    time.sleep(2)
    nft = f"ip netns exec {node.space} nft"
    kit.sh(f"{nft} -f -", f"table ip paused {{\nchain o {{ type filter hook output priority 0; ip daddr {web.ip} tcp flags & (syn|ack) == syn counter; }}\n}}")
    world.filter(remove=[(None, web)])
    time.sleep(12)
    dials = int(re.search(r"packets (\d+)", subprocess.getoutput(f"{nft} list table ip paused"))[1])
    held = subprocess.getoutput(f"ip netns exec {node.space} ss -Htn state established").count(web.ip)
    return dials, f"{dials} SYNs went to the web server from 2 to 14 s into the pause, and {held} connections to it are then open"


kit.main(script)
