"""B7: a conversation changes version, with no error, if its latest reply was stopped and its client then drops the older turns.

The reference says that the start of a reply counts "together with the message before it". But an opening's fingerprint covers the
whole history, and the fingerprints that survive trimming are of all that the node had computed, which is more than the client kept.
--control sends the whole history."""
from lib import *


def check():
    def generate(seed):
        Node().do("generate", f"{TMP}/{seed}.gguf", "--layers", "2", "--experts", "8", "--seed", str(seed))
        return f"{TMP}/{seed}.gguf"

    def said(role, content):
        return dict(role=role, content=content)

    operator, member = swarm(m=generate(1))
    node, history = member().serve(), [said("user", "First question")]
    node.do("pull", "--all", "m")
    first = node.chat("m", history)[1]
    history += [said("assistant", first["choices"][0]["message"]["content"]), said("user", "Second question")]
    kept = ""
    with node.open("/v1/chat/completions", dict(model="m", messages=history, temperature=0, stream=True, max_tokens=2000)) as stream:
        while len(kept) < 200:
            if (line := stream.readline()).startswith(b"data: "):
                kept += json.loads(line[6:])["choices"][0]["delta"].get("content", "")
    history += [said("assistant", kept), said("user", "Third question")]
    replace(operator, node, "m", generate(2))
    status, last = node.chat("m", history if CONTROL else history[2:])
    versions = first["kestrel"]["version"], last.get("kestrel", {}).get("version")
    return status == 200 and versions[0] != versions[1], f"with {len(kept)} bytes of a reply and the question before it, the versions were {versions}"


main(check)
