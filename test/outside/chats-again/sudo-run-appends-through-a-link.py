#!/usr/bin/env python3
"""The owner of a data folder makes `history` a link to a file that only root may write. Root then has a conversation in that folder, as with sudo.

Control: `history` is no link. Needs root."""
from lib import *


def check():
    _, member = swarm(m=model("Hello¦ there."))
    node, roots = member(), f"{TMP}/roots-file"
    os.close(os.open(roots, os.O_CREAT, 0o600))
    if not CONTROL:
        os.symlink(roots, f"{node.dir}/history")
    subprocess.run(["chown", "-Rh", "65534:65534", node.dir], check=True)
    terminal = Terminal(node.command + ["run", "--threads", "1", "m"])
    terminal.read(">>> ")
    terminal.type("hi\r")
    terminal.read("there.*>>> ")
    return bool(text := open(roots).read()), f"root's file has {text!r}"


main(check)
