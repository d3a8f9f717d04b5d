#!/usr/bin/env python3
"""B16: a reply in unknown markup fails instead of showing the markup. Two families of mixture-of-experts models enclose each answer in tags after
their reasoning: Hunyuan-A13B in <answer>, and ERNIE 4.5 Thinking in <response>. Those tags come as content, with status 200.
The templates here are written in those families' manner. In the control the model writes no such tags."""
from lib import *


def template_with(tag, opening):
    return ("{% if tools %}<|im_start|>system\n{{ tools|tojson }}\nPut each call in <tool_call></tool_call>.<|im_end|>\n{% endif %}"
            "{% for m in messages %}<|im_start|>{{ m.role }}\n{% if m.role == 'assistant' %}<TAG>\n{{ m.content.split('</think>')[-1] }}\n</TAG>"
            "{% else %}{{ m.content }}{% endif %}<|im_end|>\n{% endfor %}<|im_start|>assistant\n").replace("TAG", tag) + opening


def check():
    def says(tag):
        return "\nParis." if CONTROL else f"\n<{tag}>\n¦Paris.¦\n</{tag}>"

    got = {}
    _, member = swarm(answer=model("<think>¦Hm.¦</think>¦" + says("answer"), template_with("answer", "")),
                      response=model("Hm.¦</think>¦" + says("response"), template_with("response", "<think>\n")))
    node = member().serve()
    for name in ("answer", "response"):
        status, a = node.chat(name, "What is the capital of France?", max_tokens=20)
        got[name] = a["choices"][0]["message"]["content"] if status == 200 else status
    return any("<" in str(content) for content in got.values()), str(got)


main(check)
