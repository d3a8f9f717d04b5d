"""A pull fails because a snapshot holds the cache's files. The owner deletes the snapshot, and the pull then works.
A later pull of a third model must make room by eviction, as usual. Open descriptors stand in for the snapshot. --control leaves them out."""
import shutil
from kits.chatter import cached, member
from lib import CONTROL, ROOT, Swarm, generate, last, main, tmpfs


def scenario():
    tmpfs(f"{ROOT}/user", "700m")
    shapes = dict(old=(4, 60), new=(4, 36), third=(2, 15))
    swarm = Swarm(**{name: generate(name, *shape, seed, "--slice", "2MB") for seed, (name, shape) in enumerate(shapes.items(), 1)}).start()
    user = member("user", swarm, "--headroom", "1MB")
    user.fill("old")
    snapshot = [] if CONTROL else [open(f"{user.dir}/chatter/slices/{name}") for name in cached(user)]
    user.do("config", "headroom", str(shutil.disk_usage(user.dir).free))
    user.do("pull", "--all", "new", check=False)
    for held in snapshot:
        held.close()
    user.do("pull", "--all", "new")

    pull = user.do("pull", "--all", "third", check=False)
    chat = user.chat("third")
    return pull.returncode or chat.returncode, f"with no snapshot left, a pull exits {pull.returncode} and a chat {chat.returncode}: {last((chat if chat.returncode else pull).stderr)}"


main(scenario)
