"""A template has MiniMax M3's tags for reasoning, and also <tool_call>. Its reasoning must be separated, or the reply must fail.
--control has another tag for calls."""
from kits.apis import CHATML, Operator, reciter
from lib import CONTROL, SetUp, main


def scenario():
    call = "<minimax:tool_call>" if CONTROL else "<tool_call>"
    template = CHATML.replace("{{ m.content }}", "{% if m.reasoning_content %}<mm:think>{{ m.reasoning_content }}</mm:think>{% endif %}"
                              "{{ m.content }}{% for c in m.tool_calls or [] %}" + call + "{{ c.function.name }}{% endfor %}")
    node = Operator(m=reciter("m", "<mm:think>¦Lyon? No.¦</mm:think>¦Paris.", template)).host().member().serve()
    status, content = node.ask("m", "What is the capital of France?")
    if status != 200 and "markup" not in content:
        raise SetUp(content)
    return status == 200 and content != "Paris.", f"status {status}, and {content[:110]!r}"


main(scenario)
