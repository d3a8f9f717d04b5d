"""F1, F2: the arguments of an earlier tool call are changed on their way back to the model.

Each case is two conversations that mean different things. The same hash of logits shows that the model got the same prompt.
--control uses smaller numbers, and false in the place of null."""
from lib import *


def check():
    _, member = swarm(qwen3=model("", template(QWEN3)), qwen35=model("", template(QWEN35)))
    node = member().serve("-v")

    def logits(name, value):
        call = dict(id="a", type="function", function=dict(name="delete", arguments=json.dumps({"id": value})))
        status, answer = node.chat(name, [dict(role="user", content="Go on."), dict(role="assistant", content="", tool_calls=[call]), dict(role="tool", tool_call_id="a", content="done")], max_tokens=2)
        assert status in (200, 400), answer
        return re.findall(r"logits=(\w+)", node.log())[-1] if status == 200 else object()

    first = 1234567890 if CONTROL else 12345678901234567890
    same = {
        f"ids {first} and {first + 1}": logits("qwen3", first) == logits("qwen3", first + 1),
        "null and an empty string": logits("qwen35", False if CONTROL else None) == logits("qwen35", ""),
    }
    return any(same.values()), f"the model gets the same prompt for: {same}"


main(check)
