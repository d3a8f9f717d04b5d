"""H3, H4, H12: `slow-command | kestrel run MODEL PROMPT` ignores a pause, a cap or `private` that is saved while it waits for its input.

Run reads its settings at its start, and locks the data folder only once its input has ended. In between, `kestrel pause` and
`kestrel config` find nothing running and report success, and run never reads the settings again.
--control saves each setting before run starts."""
from lib import *


def weights(node):
    return sum(os.path.getsize(f"{folder}/{name}") for folder, _, names in os.walk(f"{node.dir}/chatter/slices") for name in names)


def check():
    Node().do("generate", f"{TMP}/m.gguf", "--layers", "4", "--experts", "16", "--slice", "200kB", "--hot-share", "0.1")
    _, member = swarm(m=f"{TMP}/m.gguf")

    def piped_run(*change):
        node = member()
        if CONTROL:
            node.do(*change)
        run = subprocess.Popen(node.command + ["run", "m", "Summarise:", "--max-tokens", "60"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        children.append(run)
        run.stdin.write(b"the first lines of a long build\n"), run.stdin.flush()
        time.sleep(2)
        said = "" if CONTROL else node.do(*change).stderr.strip()
        time.sleep(2)
        run.stdin.close()
        run.wait(100)
        return node, said

    wrong = []
    node, said = piped_run("pause")
    if weights(node):
        wrong.append(f"pause said {said!r}, and run then fetched {weights(node)} bytes")
    node, said = piped_run("config", "cache", "2MB")
    if weights(node) > 2_200_000:
        wrong.append(f"config cache 2MB said {said!r}, and run then stored {weights(node)} bytes")
    node, said = piped_run("config", "private", "true")
    if not os.path.exists(f"{node.dir}/chatter/private"):
        wrong.append(f"config private true said {said!r}, and the chat was then not private")
    return bool(wrong), "; ".join(wrong) or "run obeyed every setting"


main(check)
