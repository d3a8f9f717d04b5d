#!/usr/bin/env python3
"""api.md: what Kestrel would not honour is refused. Ollama's /api/generate returns a `context`, which a client hands back to go on with a conversation.
Kestrel returns none, so that client sends none, and its second question is answered with no history and no error. The control goes on by /api/chat."""
from lib import *


def check():
    _, member = swarm(m=model("Hello, Ann."))
    node, first, second = member().serve(), "My name is Ann.", "What is my name?"
    generate = lambda prompt, **more: node.post("/api/generate", dict(model="m", prompt=prompt, stream=False, **more))
    alone, answer = generate(second)[1], generate(first)[1]
    if CONTROL:
        messages = [dict(role="user", content=first), dict(role="assistant", content=answer["response"]), dict(role="user", content=second)]
        status, later = node.post("/api/chat", dict(model="m", messages=messages, stream=False))
    else:
        status, later = generate(second, context=answer.get("context"))
    forgot = status == 200 and later["prompt_eval_count"] == alone["prompt_eval_count"]
    return forgot, f"status {status}; the second prompt has {later.get('prompt_eval_count')} tokens, and the question alone {alone['prompt_eval_count']}"


main(check)
