"""F2: fields that would change a reply are accepted, and never reach the model.

Each case is two requests that differ in one such field. The same hash of logits, with 200, shows that the field was ignored.
--control makes the differences in fields that are read."""
from lib import *


def check():
    _, member = swarm(m=model("", template(QWEN3)))
    node, user = member().serve("-v"), [dict(role="user", content="Hello")]

    def logits(path, **body):
        status, answer = node.post(path, dict(model="m", stream=False, **body))
        assert status in (200, 400), answer
        return re.findall(r"logits=(\w+)", node.log())[-1] if status == 200 else object()

    def described(text):
        schema = {"type": "object", "description": text if CONTROL else ""}
        return logits("/v1/chat/completions", messages=user, temperature=0, max_tokens=2, response_format=dict(type="json_schema", json_schema=dict(name="a", description=text, schema=schema)))

    def namespace(text):
        inner = dict(type="function", name="query", description=text if CONTROL else "", parameters={"type": "object"})
        return logits("/v1/responses", input="Hello", temperature=0, max_output_tokens=2, tools=[dict(type="namespace", name="db", description=text, tools=[inner])])

    cases = {
        "json_schema.description": described,
        "a namespace's description": namespace,
        "Ollama's system with raw": lambda text: logits("/api/generate", prompt="Hello", system=text, raw=not CONTROL, options=dict(temperature=0, num_predict=2)),
    }
    ignored = [name for name, ask in cases.items() if ask("Use metres.") == ask("Use feet.")]
    return bool(ignored), f"ignored with 200: {ignored}"


main(check)
