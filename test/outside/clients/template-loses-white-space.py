"""A chat's prompt must be what the model's template says. With GLM 5.2's, "Reasoning Effort: Max" loses its space.

The chat's hash of logits is compared with that of the prompt which Jinja renders, sent as a raw completion.
--control takes the dash out of the one tag, `{%- endif`, that follows the expression, which changes nothing in Jinja."""
from lib import *


def check():
    source = template(GLM)
    assert "capitalize }}{%- endif" in source
    _, member = swarm(m=model("", source.replace("capitalize }}{%- endif", "capitalize }}{% endif") if CONTROL else source))
    node = member().serve("-v")

    def logits(path, **body):
        status, answer = node.post(path, dict(model="m", max_tokens=2, temperature=0, **body))
        assert status == 200, answer
        return re.findall(r"logits=(\w+)", node.log())[-1]

    chat = logits("/v1/chat/completions", messages=[dict(role="user", content="Hello")])
    right, wrong = (logits("/v1/completions", prompt=f"[gMASK]<sop><|system|>Reasoning Effort:{space}Max<|user|>Hello<|assistant|><think>") for space in (" ", ""))
    assert chat in (right, wrong)
    return chat != right, f"the model is shown {'Reasoning Effort: Max' if chat == right else 'Reasoning Effort:Max'!r}"


main(check)
