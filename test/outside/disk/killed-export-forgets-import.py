#!/usr/bin/env python3
"""A file with another header has been imported, and `export` writes the published file over it. The export is killed just after the file
has its name. Does the model still work offline?

--control lets the export finish."""
from gguflib import *


def check():
    published, own = model(seed=1), model(seed=1, chat_template=CHATML + "{# " + "x" * 100 + " #}")
    operator, member = swarm(m=published)
    node = member()
    node.do("import", "m", own)
    operator.stop()
    want = reply(node, "m", "--offline")
    assert want.returncode == 0, want.stderr
    node.do("pause")
    before = os.stat(own).st_ino
    export = subprocess.Popen(node.command + ["export", "m", own], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while export.poll() is None and (CONTROL or os.stat(own).st_ino == before):
        pass
    export.kill()
    export.wait()
    assert open(own, "rb").read() == open(published, "rb").read()
    got = reply(node, "m", "--offline")
    return got.stdout != want.stdout, f"the file is the published one, and an offline chat exited {got.returncode}: {got.stderr.strip()[-150:]!r}"


main(check)
