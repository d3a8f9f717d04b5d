"""`run --top-p 0` is accepted as "only the likeliest tokens". Is its reply the greedy one, as it is by API?

--control gives 0.000001."""
from lib import *


def check():
    _, member = swarm(m=FLEDGLING)
    node = member()
    replies = {reply(node, "m", "--temperature", "1", "--top-p", "0.000001" if CONTROL else "0", "--seed", seed).stdout for seed in "123"}
    return bool(replies - {full_reply(FLEDGLING).stdout, ""}), f"three seeds give {sorted(replies)}"


main(check)
