#!/usr/bin/env python3
"""After a private machine has restarted, a conversation moves to the new version, if that has given one of its replies in another conversation.

Promise (B7): a conversation keeps its version, and one that may be another version's is refused, as on a private machine after a restart.
Cause: a match with a fingerprint of the new version settles it, although the old version's fingerprints were lost, and may have matched too.
--control leaves out the other conversation."""
import time
from lib import *


def scenario():
    ENV.update({k: v for k, v in os.environ.items() if k in ("HOME", "XDG_CACHE_HOME") or "LLAMA" in k})
    first, second = os.path.join(os.environ.get("KESTREL_SRC", "."), "models", "fledgling.gguf"), f"{ROOT}/second.gguf"
    data = bytearray(open(first, "rb").read())
    data[-40000] ^= 1
    open(second, "wb").write(data)
    swarm = Swarm(m=first).start()
    user = swarm.member("user")
    user.do("config", "private", "true")
    user.start("serve", *user.listen)

    def chat(*texts):
        messages = [dict(role=("user", "assistant")[i % 2], content=t) for i, t in enumerate(texts)]
        body = json.dumps(dict(model="m", messages=messages, max_tokens=16, temperature=0)).encode()
        try:
            got = json.load(urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{user.port + 2}/v1/chat/completions", body, {"Content-Type": "application/json"}), timeout=60))
        except urllib.error.HTTPError as e:
            return e.read().decode()[:90], None
        return got["choices"][0]["message"]["content"], got["kestrel"]["version"]
    reply, began = chat("Moses 16212594")
    if not began or len(reply) < 64:
        raise SetUp(reply)
    user.stop()
    swarm.publish("m", second)
    user.start("serve", *user.listen)
    time.sleep(3)
    if not CONTROL and (other := chat("fire 14914296"))[0] != reply:
        raise SetUp(f"the replies differ: {reply!r}, {other!r}")
    text, version = chat("Moses 16212594", reply, "and then")
    return version not in (None, began), f"it began on {began} with {reply!r}, and went on with {version}: {text!r}"


main(scenario)
