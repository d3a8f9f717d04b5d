#!/usr/bin/env python3
"""A model is imported from a network drive, which stops answering while `serve` runs. The seed is up. Does a chat get its reply?

--control has the drive vanish instead."""
import contextlib
import os
import shutil
import subprocess
import time
from lib import CONTROL, ROOT, Host, generate, main, tmpfs, wait
from kit import hung, member, reference


def scenario():
    published, drive = generate("m", 4, 32, 1), f"{ROOT}/drive"
    os.mkdir(drive)
    user = member("user", Host(published).host("--new-swarm"))
    user.do("import", "m", shutil.copy(published, drive))
    user.start("serve", *user.listen)
    if CONTROL:
        tmpfs(drive, "1m")
    with contextlib.nullcontext() if CONTROL else hung(drive):
        began = time.time()
        try:
            chat = user.do("run", "m", "hello", "--max-tokens", "8", check=False, timeout=120)
            return chat.stdout != reference(published), f"the chat exits {chat.returncode} after {time.time() - began:.0f} s"
        except subprocess.TimeoutExpired:
            user.process.terminate()
            stopped = wait(lambda: user.process.poll() is not None, 25)
            return True, f"the chat has neither a reply nor an error after 120 s, and `serve` {'stops' if stopped else 'does not stop'} within 25 s of SIGTERM"


main(scenario)
