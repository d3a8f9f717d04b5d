"""I1, C17: another user's chat evicts the owner's `import --copy`, if that file had once been imported in place and is still there.

A slice that an imported file also has is never spared, and is evicted first. But the owner has copied the model precisely so
that the file can go, and once it has gone, the model no longer works offline.
--control leaves out the earlier import in place."""
from guestlib import *


def check():
    operator, member = swarm(m=generate(1), n=generate(2))
    node, file = member().serve("--cache", "4MB"), shutil.copy(f"{TMP}/1.gguf", f"{TMP}/download.gguf")
    if not CONTROL:
        node.do("import", "m", file)
    node.do("import", "--copy", "m", file)
    chat_as_nobody(node, "n")
    os.remove(file)
    node.stop()
    whole = works_offline(node, "m")
    return not whole, f"after another user's chat with another model, the owner's copy is {'whole' if whole else 'no longer whole'}"


main(check)
