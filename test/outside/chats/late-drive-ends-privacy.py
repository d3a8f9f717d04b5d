"""H13, H12: one command while the drive of `chatter/slices` is not mounted ends privacy for good, and the private weights are then served.

A chatter stays private only while it finds a slice that is not on its public list. With the drive away it finds none, and deletes
the file `chatter/private`. Once the drive is back, it announces and uploads what the private chat had fetched.
The drive is a folder that is linked there, and is empty while it is away, as a mount point is.
--control runs the command with the drive in place."""
from lib import *


def check():
    Node().do("generate", f"{TMP}/m.gguf", "--layers", "4", "--experts", "32", "--hot-share", "0.1")
    operator, member = swarm(m=f"{TMP}/m.gguf")
    node, drive, chat = member(), f"{TMP}/drive", ("run", "m", "a secret", "--max-tokens", "3")
    os.makedirs(drive), os.makedirs(f"{node.dir}/chatter"), os.symlink(drive, f"{node.dir}/chatter/slices")
    reply = node.do(*chat, "--private").stdout
    if not CONTROL:
        os.rename(drive, drive + "-away"), os.mkdir(drive)
    node.do("list")
    if not CONTROL:
        shutil.rmtree(drive), os.rename(drive + "-away", drive)
    # With the seed's file gone, only this machine can have those weights.
    operator.stop()
    os.remove(f"{TMP}/m.gguf")
    operator.start("host")
    node.serve()
    time.sleep(3)
    guess = member().do(*chat, "--patience", "15s", check=False)
    assert guess.stdout == reply or "no reachable holder" in guess.stderr, guess
    return guess.stdout == reply, "a stranger " + ("got every weight of the private chat from this machine" if guess.stdout == reply else "got nothing")


main(check)
