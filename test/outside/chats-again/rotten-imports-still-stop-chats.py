#!/usr/bin/env python3
"""B5 and C16: an imported file that rots costs only a fetch.

One file has been imported under five names (hard links). It then rots, which changes neither its size nor its time. Every chat
fails, although the seed is up. With --control it has been imported under one name."""
from lib import *


def check():
    file = model(seed=1)
    _, member = swarm(m=file)
    node, mine = member(), shutil.copy(file, f"{TMP}/mine.gguf")
    for i in range(1 if CONTROL else 5):
        os.link(mine, f"{TMP}/name{i}.gguf")
        node.do("import", "m", f"{TMP}/name{i}.gguf")
    before = os.stat(mine)
    with open(mine, "r+b") as f:
        f.seek(100), f.write(b"rot")
    os.utime(mine, ns=(before.st_atime_ns, before.st_mtime_ns))
    chats = [node.do("run", "m", "hi", "--max-tokens", "4", "--threads", "1", check=False) for _ in range(3)]
    failed = [c.stderr.strip()[-150:] for c in chats if c.returncode]
    return bool(failed), f"{len(failed)} of 3 chats failed {failed[:1]}"


main(check)
