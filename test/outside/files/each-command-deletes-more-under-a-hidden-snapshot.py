"""A cache with an 800 MB model has reached its headroom. Something holds its files that neither links nor extents show, as a snapshot
on ZFS or APFS does. How much of that model goes if the pull of a 60 MB model is tried three times?

Open descriptors stand in for the snapshot. --control leaves them out."""
import shutil
from kits.chatter import cached, member
from lib import CONTROL, ROOT, Swarm, generate, main, tmpfs


def scenario():
    tmpfs(f"{ROOT}/user", "900m")
    swarm = Swarm(old=generate("old", 4, 100, 1, "--slice", "2MB"), new=generate("new", 2, 15, 2, "--slice", "2MB")).start()
    user = member("user", swarm, "--headroom", "1MB")
    user.fill("old")
    before = cached(user)
    snapshot = [] if CONTROL else [open(f"{user.dir}/chatter/slices/{name}") for name in before]
    user.do("config", "headroom", str(shutil.disk_usage(user.dir).free))

    statuses, megabytes = [], []
    for _ in range(3):
        statuses.append(user.do("pull", "--all", "new", check=False).returncode)
        megabytes.append(2 * len(before - cached(user)))
    return megabytes[-1] > 350, f"with {len(snapshot)} files held, the pulls exit {statuses}, and {megabytes} MB of the other model's 800 are gone after each"


main(scenario)
