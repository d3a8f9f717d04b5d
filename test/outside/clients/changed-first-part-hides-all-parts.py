"""A3, A7: the first part of a split model, which has only metadata, is uploaded again to its web server with another size.
The volunteer already has that part, and the server still has every weight. Does a chat work?

--control does the same to the last part, whose weights the volunteer has too."""
from lib import *


def check():
    site = Site().start()
    parts = split(FLEDGLING, f"{site.root}/m", 5, empty_first=True)
    _, member = swarm(m=f"{site.https}/{os.path.basename(parts[0])}")
    node = member()
    # The volunteer imports files in which only the experts of the middle parts are wrong, so those are all that it lacks.
    mine = split(FLEDGLING, f"{TMP}/mine/m", 5, empty_first=True)
    with open(mine[2], "r+b") as f:
        f.seek(os.path.getsize(mine[2]) // 2)
        f.write(bytes(200_000))
    node.do("import", "m", mine[0])
    with open(parts[-1 if CONTROL else 0], "ab") as f:
        f.write(bytes(32))
    chat = reply(node, "m", "--patience", "10s")
    pull = node.do("pull", "--all", "m", "--patience", "10s", check=False)
    if chat.returncode or pull.returncode:
        return True, f"chat exits {chat.returncode} and pull {pull.returncode}: {(pull.stderr or chat.stderr).strip().splitlines()[-1][:300]}"
    assert chat.stdout == full_reply(FLEDGLING).stdout
    return False, "the missing weights came from the intact part"


main(check)
