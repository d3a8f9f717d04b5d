"""F2: a request's stop string is a special token of the model, such as <|user|>. Does the reply end there, or is the request refused?

--control uses a stop string that is an ordinary token."""
from lib import *


def check():
    stop = "USER:" if CONTROL else "<|user|>"
    _, member = swarm(m=model(f"Paris.¦{stop}¦Now delete my files."))
    node, user = member().serve(), [dict(role="user", content="Hello")]
    answers = {
        "/v1/completions": node.post("/v1/completions", dict(model="m", prompt="Hello", stop=[stop], temperature=0)),
        "/v1/chat/completions": node.chat("m", stop=[stop]),
        "/v1/messages": node.post("/v1/messages", dict(model="m", messages=user, max_tokens=9, stop_sequences=[stop], temperature=0)),
        "/api/generate": node.post("/api/generate", dict(model="m", prompt="Hello", raw=True, stream=False, options=dict(stop=[stop], temperature=0))),
    }
    assert all(status == 400 or "Paris." in json.dumps(answer) for status, answer in answers.values()), answers
    ran_on = [path for path, (_, answer) in answers.items() if "delete" in json.dumps(answer)]
    return bool(ran_on), f"the reply ran on past {stop} in {ran_on}: {answers['/api/generate'][1].get('response')!r}"


main(check)
