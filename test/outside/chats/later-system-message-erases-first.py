"""B16, "Every message reaches the model": with the templates of DeepSeek V2.5 and R1, a later system message erases the opening one.

Those templates keep only the last system message. Kestrel probes whether the later ones are shown, and whether an opening one
is shown in a conversation that has no other, but never both together. The opening one also carries the tools and the schema.
The model's vocabulary is of bytes, so the count of the prompt's tokens shows what is in the prompt.
--control sends the reminder as the user's message."""
from lib import *


def packaged_template(name):
    text = open(os.path.expanduser("~/.cache/kestrel-tests/chat-templates.ts")).read()
    return json.loads(re.search(rf'"library/{re.escape(name)}",\s+gguf: (".*"),', text)[1])


def check():
    _, member = swarm(v25=model("Fine.", packaged_template("deepseek-v2.5:236b")), r1=model("Fine.", packaged_template("deepseek-r1:8b")))
    node, wrong = member().serve(), []

    def tokens(name, opening, **more):
        roles = ["system", "user", "assistant", "user" if CONTROL else "system", "user"]
        status, answer = node.chat(name, [dict(role=r, content=c) for r, c in zip(roles, [opening, "Hello", "Hi", "It is Monday.", "Go on."])], max_tokens=4, **more)
        assert status == 200, answer
        return answer["usage"]["prompt_tokens"]

    for name in "v25", "r1":
        counts = tokens(name, "x"), tokens(name, "x" * 1000), tokens(name, "x", tools=[tool("weather", fields(city=STRING))])
        if counts[1] < counts[0] + 999 or counts[2] == counts[0]:
            wrong.append(f"{name}: {counts}")
    return bool(wrong), f"prompts with an opening message of 1 byte, of 1,000 bytes, and with a tool had the same tokens: {wrong}" if wrong else "both reached the model"


main(check)
