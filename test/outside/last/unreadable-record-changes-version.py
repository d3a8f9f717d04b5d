#!/usr/bin/env python3
"""A conversation must keep its version, or fail, when a file in replies/ cannot be read. Here that file is a stray folder, which has nothing to do with it.
The model is replaced while the node is off. --control has no stray folder. With --mended it is there from the start, and is removed before the second turn."""
from chatlib import *

MENDED = "--mended" in sys.argv


def check():
    def generate(seed):
        Node().do("generate", f"{TMP}/{seed}.gguf", "--layers", "2", "--experts", "8", "--slice", "20kB", "--dense", "40kB", "--seed", str(seed))
        return f"{TMP}/{seed}.gguf"

    operator, member = swarm(m=generate(1))
    node = member().serve()
    node.do("pull", "--all", "m")
    node.chat("m", "Warm up.", max_tokens=8)
    node.stop()
    stray = next(folder for folder, _, _ in os.walk(node.dir) if folder.endswith("/replies")) + "/zz"
    if MENDED and not CONTROL:
        os.mkdir(stray)
    node.serve()
    question = dict(role="user", content="Tell me a story.")
    _, first = node.chat("m", [question], max_tokens=24)
    node.stop()
    if not CONTROL:
        (os.rmdir if MENDED else os.mkdir)(stray)
    operator.do("publish", generate(2), "--name", "m")
    time.sleep(3)
    node.serve()
    time.sleep(3)
    said = dict(role="assistant", content=first["choices"][0]["message"]["content"])
    status, second = node.chat("m", [question, said, dict(role="user", content="Go on.")], max_tokens=4)
    began, went_on = first["system_fingerprint"], second.get("system_fingerprint", second)
    return status == 200 and began != went_on, f"the conversation began on {began}, and its next turn got status {status} from {went_on}"


main(check)
