#!/usr/bin/env python3
"""The current folder was reached through a symbolic link, and the user exports to ../m.gguf. Is the file where every other program finds that name?

With --serve, the export goes through a running `serve`. --control uses the folder's real name."""
from lib import *


def test():
    operator = swarm(m=generate("published.gguf"))
    user = Node("user", operator.invite)
    if "--serve" in sys.argv:
        user.start("serve")
    os.makedirs(path("drive/models")), os.makedirs(path("home"))
    os.symlink(path("drive/models"), path("home/models"))
    with open(path("home/m.gguf"), "w") as f:
        f.write("another file")
    os.environ["PWD"] = path("drive/models" if CONTROL else "home/models")
    os.chdir(os.environ["PWD"])
    said = last(user.do("export", "m", "../m.gguf"))
    there, spared = os.path.exists("../m.gguf"), os.path.getsize(path("home/m.gguf")) < 100
    return not (there and spared), f"export said {said!r}; ../m.gguf {'exists' if there else 'does not exist'}, and a file in another folder was {'spared' if spared else 'overwritten'}"


main(test)
