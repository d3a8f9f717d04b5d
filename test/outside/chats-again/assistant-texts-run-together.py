"""B16: two texts of the assistant's in Anthropic's API reach the model with nothing between them, if a call or thinking parts them.

ContinuesReply assumes that the second text begins with the paragraph break that Kestrel gave it. It does not if the client trims
its texts, or the history is another server's, so "Run ls" and "rm is next" become "Run lsrm is next".
The template fails if the prompt has the joined word. --control leaves out the thinking between the texts."""
from lib import *


def check():
    guard = "{% for m in messages %}{% if 'lsrm' in m.content %}{{ raise_exception('the texts ran together') }}{% endif %}{% endfor %}"
    _, member = swarm(m=model("Fine.", guard + CHATML))
    between = [] if CONTROL else [dict(type="thinking", thinking="Hm.", signature="")]
    earlier = dict(role="assistant", content=[dict(type="text", text="Run ls"), *between, dict(type="text", text="rm is next")])
    status, a = member().serve().post("/v1/messages", dict(model="m", max_tokens=9, messages=[dict(role="user", content="Hi"), earlier, dict(role="user", content="Go on")]))
    assert status == 200 or "ran together" in str(a), a
    return status != 200, "the model was shown " + ("the texts apart" if status == 200 else '"Run lsrm is next"')


main(check)
