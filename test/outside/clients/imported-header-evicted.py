"""C16, A4: a model is imported from a file with another split, and then another model fills the cache. Does it still run offline?

--control imports a file that has the published layout."""
from lib import *


def check():
    subprocess.run([KESTREL, "generate", f"{TMP}/other.gguf", "--layers", "4", "--experts", "12", "--slice", "100kB"], check=True, capture_output=True)
    published = split(FLEDGLING, f"{TMP}/published/m", 3)[0]
    _, member = swarm(m=published, other=f"{TMP}/other.gguf")
    node = member()
    node.do("config", "cache", str(os.path.getsize(f"{TMP}/other.gguf") + 10_000))
    assert "100.0%" in node.do("import", "m", published if CONTROL else FLEDGLING).stdout
    node.do("pull", "--all", "other")
    got = reply(node, "m", "--offline")
    return got.stdout != full_reply(FLEDGLING).stdout, f"offline, the imported model gives: {got.stdout or got.stderr.strip()[-200:]}"


main(check)
