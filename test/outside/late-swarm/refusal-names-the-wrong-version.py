#!/usr/bin/env python3
"""A private machine that has had three versions refuses an old conversation, and advises a version that it did not begin with.

Promise (B7): a conversation keeps its version, and a refusal says how to go on with it.
Cause: the refusal named only the newest of the versions that the conversation may have begun with.
--old-disk gives the machine a copy of its folder from before the conversation's version. It cannot name that version then,
but must say how to find it, and that must work. --control leaves out the second of the three versions."""
import re, shutil, sys, time
from lib import *


def scenario():
    ENV.update({k: v for k, v in os.environ.items() if k in ("HOME", "XDG_CACHE_HOME") or "LLAMA" in k})
    old_disk = "--old-disk" in sys.argv
    data = bytearray(open(os.path.join(os.environ.get("KESTREL_SRC", "."), "models", "fledgling.gguf"), "rb").read())
    files = [f"{ROOT}/{i}.gguf" for i in range(3)]
    for i, file in enumerate(files):
        data[-40000 - i] ^= 1
        open(file, "wb").write(data)
    swarm = Swarm(m=files[0]).start()
    user = swarm.member("user")
    user.do("config", "private", "true")

    def chat(model, *texts):
        messages = [dict(role=("user", "assistant")[i % 2], content=t) for i, t in enumerate(texts)]
        body = json.dumps(dict(model=model, messages=messages, max_tokens=16, temperature=0)).encode()
        try:
            got = json.load(urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{user.port + 2}/v1/chat/completions", body, {"Content-Type": "application/json"}), timeout=90))
        except urllib.error.HTTPError as e:
            return json.load(e)["error"]["message"], None
        return got["choices"][0]["message"]["content"], got["kestrel"]["version"]

    def use(question):
        user.start("serve", *user.listen)
        time.sleep(3)
        reply, version = chat("m", question)
        user.stop()
        if not version:
            raise SetUp(reply)
        return question, reply, version

    talks = [use("Moses")]
    shutil.copytree(user.dir, f"{ROOT}/copy")
    if not CONTROL:
        swarm.publish("m", files[1])
        talks.append(use("fire"))
    swarm.publish("m", files[2])
    if old_disk:
        shutil.rmtree(user.dir)
        shutil.copytree(f"{ROOT}/copy", user.dir)
    user.start("serve", *user.listen)
    time.sleep(3)
    question, reply, began = talks[-1 if old_disk else 0]
    text, version = chat("m", question, reply, "and then")
    own = began.replace("@", "~")
    if old_disk and not CONTROL:
        return version is not None or "kestrel.version" not in text or chat(own, question, reply, "and then")[1] not in (None, began), f"it began on {began}: {text}"
    return version != began and own not in text, f"it began on {began}: {text}"


main(scenario)
