"""C16: one of the six files of an imported model is gone. Are the other five still used, and only the missing weights fetched?

--control empties that file instead of deleting it."""
from lib import *


def check():
    parts = split(FLEDGLING, f"{TMP}/mine/m", 6)
    _, member = swarm(m=split(FLEDGLING, f"{TMP}/published/m", 6)[0])
    node = member()
    node.do("import", "m", parts[0])
    os.truncate(parts[-1], 0) if CONTROL else os.remove(parts[-1])
    right = reply(node).stdout == full_reply(FLEDGLING).stdout
    node.do("pull", "--all", "m")
    folder = f"{node.dir}/chatter/slices"
    fetched = sum(os.path.getsize(f"{folder}/{name}") for name in os.listdir(folder) if not name.endswith(".links"))
    share = fetched / os.path.getsize(FLEDGLING)
    return share > 0.5 or not right, f"with one part of six lost, {share:.0%} of the model was downloaded again"


main(check)
