"""A pull fails because a snapshot holds the cache's files, and the store notes that deleting frees nothing. `serve` then starts and is killed.
The next pull must delete no more. Open descriptors stand in for the snapshot. --control stops `serve` cleanly."""
import shutil
from kits.chatter import cached, member
from lib import CONTROL, ROOT, SetUp, Swarm, generate, main, tmpfs


def scenario():
    tmpfs(f"{ROOT}/user", "900m")
    shapes = dict(old=(4, 75), new=(4, 36))
    swarm = Swarm(**{name: generate(name, *shape, seed, "--slice", "2MB") for seed, (name, shape) in enumerate(shapes.items(), 1)}).start()
    user = member("user", swarm, "--headroom", "1MB")
    user.fill("old")
    snapshot = [open(f"{user.dir}/chatter/slices/{name}") for name in cached(user)]
    user.do("config", "headroom", str(shutil.disk_usage(user.dir).free))
    if not user.do("pull", "--all", "new", check=False).returncode:
        raise SetUp("the first pull found room")
    before = cached(user)
    user.start("serve", *user.listen)
    (user.stop if CONTROL else user.kill)()
    pull = user.do("pull", "--all", "new", check=False)
    lost = before - cached(user)
    return lost, f"of {len(snapshot)} slices, the first pull left {len(before)}; the second deletes {len(lost)} more and exits {pull.returncode}"


main(scenario)
