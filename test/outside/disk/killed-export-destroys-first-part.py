#!/usr/bin/env python3
"""A split model has been exported, removed from the cache and imported, as `export --help` advises, and the operator has withdrawn it.
The same export is run again, and killed while it names its files. Does the model still work?

--control lets the export finish."""
from gguflib import *


def check():
    published = split(model(seed=1), f"{TMP}/published/m", 15)
    operator, member = swarm(m=published[0])
    node, target = member(), f"{TMP}/exported.gguf"
    paths = json.loads(node.do("export", "m", target, "--json").stdout)["paths"]
    node.do("rm", "m")
    node.do("import", "m", paths[0])
    operator.do("withdraw", "m")
    time.sleep(1.5)
    want = reply(node)
    assert want.returncode == 0, want.stderr

    def inodes():
        with contextlib.suppress(FileNotFoundError):
            return [os.stat(path).st_ino for path in (paths[0], paths[-1])]

    for tries in range(1, 6):
        before = inodes()
        export = subprocess.Popen(node.command + ["export", "m", target], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while export.poll() is None and (CONTROL or inodes() == before):
            pass
        export.kill()
        export.wait()
        got = reply(node, "m", "--patience", "3s")
        if got.stdout != want.stdout:
            left = [name for name in os.listdir(TMP) if name.startswith("exported-00001")]
            return True, f"after kill {tries} and one more command, the files of the first part are {left}; the chat said {got.stderr.strip()[-150:]!r}"
    return False, "the model worked after each of five exports"


main(check)
