"""B16, "Nothing that the model wrote is dropped": a reply that begins with indented code loses its first line's indentation.

The parser trims all white space at the start of the content, and not only the blank lines after the reasoning or the one
space of a SentencePiece token. The other lines keep theirs, so the code means something else or no longer parses.
--control has the model write a line before the code."""
from lib import *

CODE = "    total = 0¦\n    for x in xs:¦\n        total += x"


def check():
    says = "Here:\n¦" * CONTROL + CODE
    _, member = swarm(plain=model(says), reasoning=model("<think>¦Hm.¦</think>¦\n\n¦" + says, template(QWEN3)))
    node, wrote = member().serve(), says.replace("¦", "")
    bare = node.post("/v1/completions", dict(model="plain", prompt="x", temperature=0, max_tokens=20))[1]["choices"][0]["text"]
    assert bare == wrote, bare
    got = {name: node.chat(name, max_tokens=20)[1]["choices"][0]["message"]["content"] for name in ("plain", "reasoning")}
    got["run"] = node.do("run", "plain", "Fix this block, and give only the code.").stdout
    wrong = {k: v for k, v in got.items() if v != wrote}
    return bool(wrong), f"the model wrote {wrote!r}, and these differed: {wrong}"


main(check)
