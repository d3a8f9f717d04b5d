"""C2: a machine that lacks llama.cpp runs `pull --all`. Does a chat then work offline, or does the pull say what is still missing?

--control has llama.cpp installed."""
from lib import *


def check():
    _, member = swarm(m=FLEDGLING)
    node = member()
    if not CONTROL:
        os.makedirs(f"{TMP}/no-engine")
        os.environ["KESTREL_LLAMA_DIR"] = f"{TMP}/no-engine"
    pull = node.do("pull", "--all", "m", check=False)
    warned = pull.returncode or re.search(r"llama\.cpp|engine install", pull.stdout + pull.stderr)
    got = reply(node, "m", "--offline")
    return bool(got.returncode and not warned), f"pull says {pull.stdout.strip()!r}{' and warns' * bool(warned)}; offline: {got.stdout or got.stderr.strip()[-200:]}"


main(check)
