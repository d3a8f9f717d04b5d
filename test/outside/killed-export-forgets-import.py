#!/usr/bin/env python3
"""A file with another header has been imported, and `export` writes the published file over it. The export is killed just after the file
has its name. Does the model still work offline?

--control lets the export finish."""
import os
import struct
from lib import CONTROL, ROOT, Host, Node, generate, main


def string(text):
    return struct.pack("<Q", len(text)) + text


def check():
    published, own = generate("m", 2, 8), f"{ROOT}/own.gguf"
    with open(own, "wb") as f:  # A longer name moves every tensor.
        f.write(open(published, "rb").read().replace(string(b"synthetic"), string(b"synthetic" + b"x" * 4096), 1))
    assert os.path.getsize(own) > os.path.getsize(published)
    operator = Host(published).host("--new-swarm")
    node = Node("user", operator.invite)
    node.do("import", "m", own)
    operator.stop()
    want = node.chat("m", "--offline")
    assert want.returncode == 0, want.stderr
    node.do("pause")
    before = os.stat(own).st_ino
    export = node.spawn("export", "m", own)
    while export.poll() is None and (CONTROL or os.stat(own).st_ino == before):
        pass
    export.kill()
    export.wait()
    assert open(own, "rb").read() == open(published, "rb").read()
    got = node.chat("m", "--offline")
    return got.stdout != want.stdout, f"the file is the published one, and an offline chat exited {got.returncode}: {got.stderr.strip()[-150:]!r}"


main(check)
