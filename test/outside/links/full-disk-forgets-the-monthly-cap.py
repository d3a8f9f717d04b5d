#!/usr/bin/env python3
"""The slices are on a drive of their own, and the disk of the data folder is full. Do chats stop at monthly-cap (H2)?

Control: that disk has room."""
from lib import *


def test():
    invite, home = swarm(m=generate("m.gguf", 1, 4, 128, "100kB", "--hot-share", "0")).invite, tmpfs("home", "4m")
    node = Node("home/node", invite)
    shutil.move(f"{node.dir}/chatter/slices", path("drive")), os.symlink(path("drive"), f"{node.dir}/chatter/slices")
    node.do("show", "m")
    node.do("config", "monthly-cap", "10MB"), node.do("config", "max-download", "10MB/s")
    if not CONTROL:
        subprocess.run(f"cat /dev/zero > {home}/fill", shell=True, capture_output=True)
    runs = [node.do("run", "m", f"prompt {i}", "--max-tokens", "2", "--no-fill", check=False) for i in range(20)]
    fetched = sum(map(os.path.getsize, node.slices())) / 1e6
    return fetched > 15, f"{sum(not r.returncode for r in runs)} of 20 chats were answered, and {fetched:.0f} MB fetched under a cap of 10 MB; the last said {runs[-1].stderr.strip()[-250:]!r}"


main(test)
