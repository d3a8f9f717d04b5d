#!/usr/bin/env python3
"""A7: a chatter and twelve small donors are behind symmetric NATs, and the seed is away. With --replaced the chat uses a replaced version, and the seed is up.
With --open one more volunteer can be dialled. With --control the chatter can be dialled."""
from lib import *
import glob
SYM = "masquerade fully-random"

def test():
    net = Internet()
    shape = "--layers", "8", "--experts", "8", "--top-k", "2", "--slice", "100kB", "--dense", "100kB"
    file = generate(*shape)
    swarm = Swarm(net.host(), file)
    tracker, seed = swarm.tracker(), swarm.seed()
    donors = [swarm.member(net.home(nat=SYM)).start("donate", "--disk", "2200kB") for _ in range(12)]
    need(until(lambda: least_copies(tracker) >= 3, 200), "no copies")
    chatter = swarm.member(net.host() if CONTROL else net.home(nat=SYM))
    name = "m"
    if "--open" in sys.argv:
        swarm.member(net.host()).start("serve")
    if "--replaced" in sys.argv:
        code, out, err, _ = chatter.command("run", "m", "x", "--max-tokens", "1", "--threads", "1")
        name = "m@" + os.path.basename(glob.glob(swarm.op.dir + "/operator/**/*.manifest", recursive=True)[0])[:12]
        swarm.op.do("publish", generate("--layers", "1", "--experts", "2", "--top-k", "1", "--slice", "4kB", "--dense", "4kB", "--seed", "2"), "--name", "m", "--no-profile")
        time.sleep(8)
    else:
        seed.stop(signal.SIGTERM)
    began = time.time()
    right, saw = chatter.chat(file, "hello there", model=name)
    return right and time.time() - began < 15, saw + f"; the tracker relayed {tracker.metric('kestrel_relayed_bytes') / 1e6:.1f} MB"

main(test)
