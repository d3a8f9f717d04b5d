#!/usr/bin/env python3
"""One model is imported from a network drive, which stops answering. Does a chat with another model, which is wholly in the cache, still work?

The drive is a FUSE mount whose server is silent. --control imports nothing from it."""
from lib import *
import ctypes


def test():
    model, other = generate("m.gguf"), generate("other.gguf", 2)
    operator = swarm(m=model, other=other)
    user = Node("user", operator.invite)
    os.makedirs(path("drive"))
    if not CONTROL:
        user.do("import", "other", shutil.copy(other, path("drive/other.gguf")))
    user.do("pull", "--all", "m")
    user.start("serve")
    need(user.chat(model) == "right", "the first chat failed")
    server = os.open("/dev/fuse", os.O_RDWR)
    need(ctypes.CDLL(None).mount(b"drive", path("drive").encode(), b"fuse", 0, f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()) == 0, "cannot mount FUSE")
    mounts.append(path("drive"))
    try:
        done = user.do("run", "m", "hello", "--max-tokens", "8", check=False, timeout=90)
        return done.returncode, f"the chat with the cached model exited {done.returncode}"
    except subprocess.TimeoutExpired:
        return True, "the chat with the cached model gave neither a reply nor an error in 90 s"
    finally:
        os.close(server)


main(test)
