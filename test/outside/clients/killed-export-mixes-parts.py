"""C18, A11: an export of a split model over an earlier export of its old version is killed. Do the files hold one version, or refuse to run?

--control lets the export finish."""
from lib import *


def check():
    old, new = (split(model(seed=seed), f"{TMP}/published{seed}/m", 15) for seed in (1, 2))
    operator, member = swarm(m=old[0])
    node, target = member(), f"{TMP}/exported.gguf"
    paths = json.loads(node.do("export", "m", target, "--json").stdout)["paths"]
    operator.do("publish", new[0], "--name", "m")
    time.sleep(1)
    node.do("pull", "--all", "m")
    contents = lambda files: [open(f, "rb").read() for f in files]
    either = [full_reply(files[0], tokens=40).stdout for files in (old, new)]
    assert all(either) and either[0] != either[1]

    def inodes():
        """Changes as soon as any part has been replaced. A part that has been removed counts as unchanged."""
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                seen[path] = os.stat(path).st_ino
        return dict(seen)

    seen = {}
    for _ in range(10):
        for source, path in zip(old, paths):
            shutil.copy(source, path)
        before = inodes()
        export = subprocess.Popen(node.command + ["export", "m", target], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while export.poll() is None and (CONTROL or inodes() == before):
            pass
        export.kill()
        export.wait()
        got = full_reply(paths[0], tokens=40)
        if got.returncode == 0 and got.stdout not in either:
            fresh = sum(a == b != c for a, b, c in zip(contents(paths), contents(new), contents(old)))
            return True, f"{fresh} of 15 parts are new and the rest old; run --file exits 0 with a reply that neither version gives"
    return False, "after each of ten exports, the files gave one version's reply or none"


main(check)
