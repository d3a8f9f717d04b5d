#!/usr/bin/env python3
"""The disk fails every sync of one expert's file, which a chat needs. The chat succeeds. It must then either say that its weights were not saved,
or work offline after a kill. Up to ten experts are tried. Needs strace, and with --llama llama.cpp.

Control: no sync fails."""
import contextlib
import itertools
import os
import sys
from lib import CONTROL, ENV, Host, Node, ROOT, generate, last, main, say
from kit import cached, syncs


def scenario():
    path = generate("m", 12, 100)
    if "--llama" in sys.argv:
        ENV["KESTREL_LLAMA_DIR"] = os.environ["KESTREL_LLAMA_DIR"]
        path = os.path.join(os.environ["KESTREL_SRC"], "models", "fledgling.gguf")
    host = Host(path).host()
    chat = ["run", "m", "hi", "--max-tokens", "40", "--private"]
    scout = Node("scout", host.invite)
    scout.do(*chat, *scout.listen)

    def is_used(name):
        os.rename(file := f"{scout.dir}/chatter/slices/{name}", f"{ROOT}/aside")
        failed = scout.do(*chat, "--offline", check=False).returncode
        os.rename(f"{ROOT}/aside", file)
        return failed
    used = itertools.islice(filter(is_used, sorted(cached(scout))), 10)

    for i, name in enumerate(used):
        user = Node(f"user{i}", host.invite)
        user.start("serve", "--private", *user.listen)
        file = f"{user.dir}/chatter/slices/{name}.part"
        with contextlib.nullcontext() if CONTROL else syncs(user, "error=EIO", file):
            first = user.do(*chat, check=False)
            user.kill()
        again = user.do(*chat, "--offline", check=False)
        told = first.returncode or "could not be saved" in first.stderr
        say(f"the chat exits {first.returncode}, {'with' if told else 'without'} a warning; offline it exits {again.returncode}: {last(again.stderr)}")
        if again.returncode and not told:
            return True, f"chat {i + 1} succeeded with no notice, and then failed offline: {last(again.stderr)}"
    return False, f"each of {i + 1} chats gave a warning, or worked offline"


main(scenario)
