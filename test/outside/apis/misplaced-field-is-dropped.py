"""Four requests each have a long text in a field that belongs to another kind of block, item or tool. Each must be refused, or have the text in its prompt.
--control uses the right fields."""
from kits.apis import Operator, assistant, real_template, reciter, user
from lib import CONTROL, SetUp, main

TEXT = "kestrel " * 250
SCHEMA = dict(type="object", properties=dict(place=dict(type="string", description=TEXT)), required=["place"])
REQUESTS = {
    "an output": ("/v1/responses", dict(input=[user("Look."), dict(type="function_call", call_id="a", name="look", arguments="{}"),
                                               {"type": "function_call_output", "call_id": "a", "output" if CONTROL else "content": TEXT}])),
    "a result": ("/v1/messages", dict(messages=[user("Look."), assistant([dict(type="tool_use", id="a", name="look", input={})]),
                                                user([{"type": "tool_result", "tool_use_id": "a", "content" if CONTROL else "text": TEXT}])])),
    "a question": ("/v1/messages", dict(messages=[user([{"type": "text", "text" if CONTROL else "content": TEXT}])])),
    "parameters": ("/v1/chat/completions", dict(messages=[user("Look.")], tools=[
        dict(type="function", function=dict(name="look", parameters=SCHEMA)) if CONTROL else dict(type="function", function=dict(name="look"), parameters=SCHEMA)]))}


def scenario():
    node, dropped = Operator(m=reciter("m", "Done.", real_template("Qwen3-8B-Q8_0"))).host().member().serve(), {}
    for name, (path, fields) in REQUESTS.items():
        status, answer = node.post(path, dict(model="m", temperature=0, max_tokens=4, **fields))
        if status == 400 and not CONTROL:
            continue
        if status != 200:
            raise SetUp(f"{name}: {answer}")
        tokens = sum(answer["usage"].get(key, 0) for key in ("prompt_tokens", "input_tokens", "cache_read_input_tokens"))
        if tokens < len(TEXT):
            dropped[name] = tokens
    return dropped, f"the text has {len(TEXT)} tokens; answered with 200 from a shorter prompt: {dropped}"


main(scenario)
