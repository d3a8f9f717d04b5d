#!/usr/bin/env python3
"""B11: an answer says when its version is replaced or withdrawn. G17: an upgrade changes none of that.

A theft was declared with 0c4d4d6, whose charters do not say when. After the upgrade a model is withdrawn, and a volunteer hears of that. The operator later changes a
tracker, and the volunteer runs `status`. It takes the new charter for news of a theft, and then counts the withdrawn version as the one that the operator has
reinstated: offline, it answers as the current one. --control declares the theft with the current program."""
from lib import *


def test():
    op, user = Machine("op", None if CONTROL else older()), Machine("user")
    op.init()
    op.start("host", "--new-swarm")
    op.do("rotate-key", "--stolen")
    op.stop()
    op.program = KESTREL
    op.start("host")
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    user.do("join", op.do("invite"))
    user.do("pull", "m", "--all", "--listen", f"127.0.0.1:{user.port}")
    user.start("serve")
    op.do("withdraw", "m")
    need(wait(lambda: user.version("chatter") == op.signed()["version"], 20), "the volunteer did not hear of the withdrawal")
    user.stop()

    def offline():
        user.start("serve", "--offline")
        answer = api_chat(user, "m")
        user.stop()
        return answer.get("kestrel") or answer

    need(offline().get("retired") == "withdrawn", "the model was not marked as withdrawn")
    op.do("trackers", "--add", f"{op.started['id']}@localhost:{op.port}")
    user.do("status")
    said = offline()
    return said.get("retired") != "withdrawn", f"after status, the offline answer says {said}"


main(test)
