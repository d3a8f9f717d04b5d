"""Other clients send oversized schemas while a long history is rendered. That chat must not be blamed for their memory.
--control sends no such schemas."""
from concurrent.futures import ThreadPoolExecutor
from models import Operator, reciter, user, assistant
from lib import CONTROL, SetUp, main

LOOKS_BACK = "{% for m in messages %}{% for earlier in messages %}{% if earlier.role == 'tool' %}t{% endif %}{% endfor %}{% endfor %}"


def scenario():
    node = Operator(m=reciter("m", "Four", LOOKS_BACK + "{% for m in messages %}{{ m.content }} {% endfor %}")).host().member().serve("--parallel", "4")
    if node.ask("m") != (200, "Four"):
        raise SetUp("a plain chat fails")
    huge = dict(type="json_schema", json_schema=dict(schema=dict(enum=[{"": 0}] * 1500000)))
    with ThreadPoolExecutor() as pool:
        chat = pool.submit(node.ask, "m", [user("a"), assistant("b")] * 1500 + [user("a")])
        others = [pool.submit(node.ask, "m", response_format=huge) for _ in range(0 if CONTROL else 3)]
    return chat.result() != (200, "Four"), f"the chat got {chat.result()}; the others got {[str(o.result())[:150] for o in others]}"


main(scenario)
