#!/usr/bin/env python3
"""A model is exported into the chatter's folder as export-m.gguf. Is the file there after the next command?

--control names it m.gguf."""
from lib import *


def test():
    operator = swarm(m=generate("m.gguf"))
    user = Node("user", operator.invite)
    user.do("pull", "--all", "m")
    file = f"{user.dir}/chatter/{'m' if CONTROL else 'export-m'}.gguf"
    user.do("export", "m", file)
    need(os.path.exists(file), "the export wrote nothing")
    user.do("rm", "m")
    return not os.path.exists(file), f"after `rm m` the exported file is {'there' if os.path.exists(file) else 'gone'}"


main(test)
