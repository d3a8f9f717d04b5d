#!/usr/bin/env python3
"""`import --copy` of a replaced version's file fails, and copies nothing of it, because a later version that shares its weights needs a header that nobody serves.

Promise: `import --copy` copies the file's model, so that the file can be deleted.
Cause: Chatter.importing (internal/node/chatter/import.go) tries each retired version that shares a slice with the file, newest first, and returns at the first error,
even for a version that this machine has never been able to run. In the control the user's node never hears of the middle version."""
from lib import *
import struct


def with_longer_name(path, to):
    data = open(path, "rb").read()
    at = data.index(b"general.name") + 12 + 4
    length, = struct.unpack_from("<Q", data, at)
    open(to, "wb").write(data[:at] + struct.pack("<Q", length + 4096) + b"x" * 4096 + data[at + 8:])
    return to


def scenario():
    first = generate("first", 2, 8, 1, "--dense", "40kB")
    swarm = Swarm(m=first).start("--unpaced")
    user, file = swarm.member("user"), shutil.copy(first, f"{ROOT}/mine.gguf")
    user.do("import", "m", file)
    swarm.publish("m", with_longer_name(first, f"{ROOT}/second.gguf"))
    if not CONTROL:
        user.donate("1MB", "--headroom", "100TB")  # A donor with no room has every manifest, and lacks this header, as most donors do.
        time.sleep(4)
        user.kill()
    swarm.publish("m", generate("third", 2, 8, 2, "--dense", "40kB"))
    time.sleep(2)
    began = time.time()
    done = user.do("import", "m", file, "--copy", "--headroom", "1MB", check=False)
    return done.returncode, f"exit {done.returncode} after {time.time() - began:.0f} s: {(done.stdout + done.stderr).strip()!r}"


main(scenario)
