#!/usr/bin/env python3
"""B7 and A12: a new conversation gets a model's newest version, and a node that comes back with an old disk catches up before it acts.

A second seed runs from a copy of the operator's folder. It is stopped while the operator replaces a model, which the whole swarm then gets. The operator copies
the folder to it again and starts it, before the large file has arrived there. It takes its own old catalogue for the swarm's, and signs one that lists the replaced
version again. Every node takes that, and the operator's own folder is then behind. --control has the file in place when the second seed starts."""
from lib import *


def copy_folder(source, target):
    shutil.rmtree(target.file("operator"), ignore_errors=True)
    shutil.copytree(source.file("operator"), target.file("operator"), ignore=shutil.ignore_patterns("root.pem"))


def test():
    op, second, user = Machine("op"), Machine("second"), Machine("user")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    fill(op, invite)
    copy_folder(op, second)
    second.start("seed", "--advertise", f"127.0.0.1:{second.port + 1}")
    need(wait(lambda: op.version("tracker") == second.signed()["version"], 20), "the second seed was not listed")
    op.do("catch-up")
    user.start("serve", "--join", invite)
    first = api_chat(user, "m")["kestrel"]["version"]
    second.stop()
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    time.sleep(2)
    need(api_chat(user, "m")["kestrel"]["version"] != first, "the swarm did not get the new version")
    copy_folder(op, second)
    # The two machines share a disk here, so the second one's record is given a path of its own.
    with open(second.file("operator", "models", op.signed()["models"][0]["manifest"] + ".files"), "w") as record:
        json.dump([path("second-v2.gguf")], record)
    if CONTROL:
        shutil.copy(path("v2.gguf"), path("second-v2.gguf"))
    second.start("seed")
    time.sleep(15)
    got = api_chat(user, "m").get("kestrel", {})
    ban = op.attempt("ban", "198.51.100.0/24")
    stale = got.get("version") == first
    return stale, f"a new conversation got the {'replaced' if stale else 'new'} version: {got}; the operator's next ban exited {ban.returncode}: {last(ban.stderr)[:110]}"


main(test)
