"""A user once had a private chat with another model, and removed that. Later an ordinary `export --move` is killed while it downloads,
and a pull of the other model fills the cache. The same command must finish the move. --control leaves --private out of the earlier chat."""
import os
from kits.chatter import digest, member
from lib import CONTROL, ROOT, SetUp, Swarm, generate, last, main, wait


def scenario():
    model, out = generate("m", 4, 25, 1, "--slice", "1MB"), f"{ROOT}/out.gguf"
    user = member("user", Swarm(m=model, other=generate("other", 2, 29, 2, "--slice", "1MB", "--dense", "100kB")).start(), "--cache", "60MB")
    if user.chat("other", *["--private"] * (not CONTROL), tokens=1).returncode:
        raise SetUp("the first chat failed")
    user.do("rm", "other")

    move = user.spawn("export", "--move", "m", out, "--max-download", "10MB/s")
    if not wait(lambda: os.path.exists(out) and os.stat(out).st_blocks * 512 > 10e6, 30, 0.001):
        raise SetUp("the move wrote nothing")
    move.kill()
    move.wait()
    user.do("pull", "--all", "other")
    again = user.do("export", "--move", "m", out, check=False)
    return again.returncode or digest(out) != digest(model), f"the second move exits {again.returncode}: {last(again.stderr.replace(ROOT, ''))}"


main(scenario)
