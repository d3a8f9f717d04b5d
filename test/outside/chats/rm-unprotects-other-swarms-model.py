"""I1, B19: `rm` in one swarm lets another user's chat evict the owner's copy of the same model in another swarm.

The marks in chatter/owned are named by the manifest's hash alone, which is the same wherever a file is published under one
name. Rm keeps the weights for the other swarm, but deletes the one mark that protects them.
--control leaves out the rm."""
from guestlib import *


def check():
    invites = [swarm(m=path, n=generate(seed))[0].do("invite").stdout.strip() for path in [generate(1)] for seed in (2, 3)]
    node = Node()
    for invite in invites:
        node.do("join", invite, "--cache", "4MB")
        node.do("pull", "--all", "m")
    if not CONTROL:
        node.do("rm", "m")
    node.do("join", invites[0])
    chat_as_nobody(node.serve(), "n")
    node.stop()
    whole = works_offline(node, "m")
    return not whole, f"after another user's chat with another model, the owner's model is {'whole' if whole else 'no longer whole'}"


main(check)
