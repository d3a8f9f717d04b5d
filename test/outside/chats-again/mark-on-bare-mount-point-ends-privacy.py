"""H13, H12: privacy still ends for good while the drive of `chatter/slices` is away, if the first private start was without it too.

That start puts the mark into the bare mount point, and no later start marks the drive. So whenever the drive is away again, the
mark is there and no slice is, which passes for "all deleted". The drive is a linked folder that is swapped with the bare one.
--control has the drive in place at the first private start."""
from lib import *


def check():
    Node().do("generate", f"{TMP}/m.gguf", "--layers", "4", "--experts", "32", "--hot-share", "0.1")
    operator, member = swarm(m=f"{TMP}/m.gguf")
    node, drive, chat = member(), f"{TMP}/drive", ("run", "m", "a secret", "--max-tokens", "3")
    os.makedirs(drive), os.makedirs(f"{node.dir}/chatter"), os.symlink(drive, f"{node.dir}/chatter/slices")
    os.mkdir(drive + "-other")

    def swap():
        os.rename(drive, drive + "-between"), os.rename(drive + "-other", drive), os.rename(drive + "-between", drive + "-other")

    node.do("list", "--private")
    if not CONTROL:
        swap()
    reply = node.do(*chat, "--private").stdout
    swap()
    node.do("list")
    swap()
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
