#!/usr/bin/env python3
"""B7: the user stops the first reply after one word, though the node had already finished it. After a new version is published, the conversation's next turn
gets that one. --control keeps 20 bytes of the reply. With --kill, the node is killed after the first word instead, and is started again.
A refusal keeps the promise only where the request is ambiguous, and only if it names a model that goes on with the first version."""
from chatlib import *


def check():
    def generate(seed):
        Node().do("generate", f"{TMP}/{seed}.gguf", "--layers", "2", "--experts", "8", "--slice", "20kB", "--dense", "40kB", "--seed", str(seed))
        return f"{TMP}/{seed}.gguf"

    killing = "--kill" in sys.argv
    operator, member = swarm(m=generate(1))
    node = member().serve(*["--token-time", "300ms"] * killing)
    node.do("pull", "--all", "m")
    question, text = dict(role="user", content="Tell me a story."), ""
    with node.open("/v1/chat/completions", dict(model="m", messages=[question], stream=True, temperature=0, max_tokens=40)) as stream:
        while len(text.strip()) < (20 if CONTROL else 1):
            if (line := stream.readline()).startswith(b"data: {"):
                event = json.loads(line[6:])
                text += event["choices"][0]["delta"].get("content") or ""
        if killing:
            node.process.kill()
            node.process.wait()
            node.serve()
        time.sleep(1)  # The user's hand is slower than the node.
    began = event["system_fingerprint"]
    replace(operator, node, "m", generate(2))
    talk = [question, dict(role="assistant", content=text), dict(role="user", content="No, another.")]
    status, answer = node.chat("m", talk, max_tokens=4)
    if status == 400 and not (CONTROL or killing):
        _, answer = node.chat(re.search(r"as (\S+) to go on with that version", answer["error"]["message"])[1], talk, max_tokens=4)
    return answer["system_fingerprint"] != began, f"the conversation began on {began} with {text!r}, and went on with {answer['system_fingerprint']}"


main(check)
