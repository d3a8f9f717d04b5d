"""H13, H12: privacy still ends for good if the first command after an upgrade runs while the drive of `chatter/slices` is away.

A `chatter/private` of the last release names no mark, and without one an empty folder still passes for "all deleted".
A service that is upgraded, and starts at boot before its drive, meets this. The drive is a linked folder that is empty while away.
--control runs the command with the drive in place."""
from lib import *


def check():
    Node().do("generate", f"{TMP}/m.gguf", "--layers", "4", "--experts", "32", "--hot-share", "0.1")
    operator, member = swarm(m=f"{TMP}/m.gguf")
    node, drive, chat = member(), f"{TMP}/drive", ("run", "m", "a secret", "--max-tokens", "3")
    os.makedirs(drive), os.makedirs(f"{node.dir}/chatter"), os.symlink(drive, f"{node.dir}/chatter/slices")
    node.command[0] = os.environ["KESTREL_10A2536"]
    reply = node.do(*chat, "--private").stdout
    assert os.path.exists(f"{node.dir}/chatter/private")
    node.command[0] = KESTREL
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
