#!/usr/bin/env python3
"""A model that has been pulled is imported too, and another download takes the file's name while the import reads it.
Is a cache that is far too small then accepted, and the only copy of the model deleted?

--control replaces the file after the import."""
from lib import *


def test():
    model, other = generate("m.gguf", 1, 4, 16, "2MB"), generate("other.gguf", 2, 4, 16, "2MB")
    operator = swarm(m=model)
    user = Node("user", operator.invite)
    user.do("pull", "--all", "m")
    mine = shutil.copy(model, path("mine.gguf"))
    importing = user.spawn("import", "m", mine)
    if not CONTROL:
        need(until(lambda: int(open(f"/proc/{importing.pid}/io").readline().split()[1]) > 8e6, 20, 0.001), "the import read nothing")
        importing.send_signal(signal.SIGSTOP)
        need(not glob.glob(f"{user.dir}/chatter/slices/*.links"), "the import ended too soon")
        os.rename(other, mine)
        importing.send_signal(signal.SIGCONT)
    importing.wait()
    if CONTROL:
        os.rename(other, mine)
    said = user.do("config", "cache", "100kB", check=False)
    user.do("config", "--unset", "cache")
    got = user.chat(model, "--offline")
    return got != "right", f"import exited {importing.returncode} and config cache {said.returncode}; {len(user.slices())} slices are left, and an offline chat gave {got!r}"


main(test)
