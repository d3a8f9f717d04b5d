"""After a private chat, an `export --move` stops for want of a holder. The user runs `rm`, which keeps the file, and later runs the
move again, which stops again. Does `serve` then give out the weights that only the private chat fetched? --control leaves out `rm`."""
from kits.chatter import cached
from lib import CONTROL, ROOT, SetUp, Swarm, generate, main

SECRET, QUIET = "my private question", ["--no-idle-fetch", "--no-fill", "--no-draft"]


def scenario():
    swarm = Swarm(m=generate("m", 6, 64, 1, "--hot-share", "0")).start()
    user, asker = swarm.member("user"), swarm.member("asker")
    if user.chat("m", "--private", *QUIET, prompt=SECRET, tokens=2).returncode:
        raise SetUp("the private chat failed")
    private = cached(user)
    swarm.seed.kill()
    move = ["export", "--move", "m", f"{ROOT}/moved.gguf", "--offline"]
    user.do(*move, check=False)
    if not CONTROL:
        user.do("rm", "m", "--offline")
    swarm.start_seed()
    user.chat("m", *QUIET, tokens=1)
    private -= cached(user)
    swarm.seed.kill()
    user.do(*move, check=False)

    user.start("serve", *user.listen, *QUIET)
    ran = asker.chat("m", "--patience", "15s", "--private", *QUIET, prompt=SECRET, tokens=2).returncode == 0
    got = cached(asker) & private
    return got, f"another member got {len(got)} of the {len(private)} slices that only the private chat fetched, and its prompt {'ran' if ran else 'did not run'}"


main(scenario)
