#!/usr/bin/env python3
"""The guide: "To show nothing at all, run `kestrel pull --all MODEL`, and then chat with `kestrel run --offline MODEL`" (also SECURITY.md).
An offline chat saves its order of use. When a later, public pull of another model needs room, the slices that stay are those of the secret
prompt, and the machine offers them to everybody. Another member, with no other source, can then run that prompt and no other.
The control has the same steps without the offline chat. With --private, the secret chat is a private one through a serve, which then has its cache lowered."""
from lib import *

SECRET, OTHERS = "Do I have a rare illness?", ["How do I bake bread?", "Who won the cup in 1966?", "Translate this into French."]


def check():
    a, b = shutil.copy(FLEDGLING, f"{TMP}/a.gguf"), generate("b", layers=4, experts=50)
    address, _ = web_server()
    _, member = swarm(a=f"{address}/a.gguf", b=f"{address}/b.gguf")
    user, spy = member(), member()
    user.do("config", "cache", "8400kB")
    user.do("pull", "--all", "a")
    if "--private" in sys.argv:
        user.serve("--private")
        if not CONTROL:
            user.do("run", "--private", "a", SECRET, "--max-tokens", "2", "--threads", "1")
        user.do("config", "cache", "4300kB")
        time.sleep(35)
        user.stop()
    else:
        if not CONTROL:
            user.do("run", "--offline", "a", SECRET, "--max-tokens", "2", "--threads", "1")
        user.do("pull", "--all", "b")
    left = next(m for m in json.loads(user.do("list", "--json").stdout)["models"] if m["name"] == "a")
    os.remove(a)  # The user is now the only holder, so a guess works only if the user offers all of its slices.
    user.serve()
    time.sleep(3)
    works = lambda prompt: spy.do("run", "a", prompt, "--max-tokens", "2", "--threads", "1", "--patience", "6s", check=False).returncode == 0
    confirmed = [prompt for prompt in OTHERS + [SECRET] if works(prompt)]
    return confirmed == [SECRET], f"{left['local_slices']} of {left['slices']} slices stayed; the guesses that another member could confirm: {confirmed}"


main(check)
