#!/usr/bin/env python3
"""The guide's remedy for a stolen root key is to move operator/ away and run `init`, "which also gives the tracker and the seed new keys".

If the thief has put a seed of their own in place of the operator's, the tracker keeps its stolen key. With that key the thief gets into the new, closed
swarm without an invite, and cannot be banned. replaceEarlierSwarmsKeys takes a tracker whose saved catalogue does not list this machine's seed for one
that helps another operator's swarm, and the thief chooses what that catalogue says. --control has the thief leave the list of seeds alone."""
from lib import *


def test():
    op, thief, spy = Machine("op"), Machine("thief"), Machine("spy")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    first = op.signed()
    stolen = first["charter"]["trackers"][0]["id"]
    shutil.copytree(op.file("operator"), thief.file("operator"))
    shutil.copy(op.file("tracker", "identity.key"), path("stolen.key"))
    thief.start("seed", "--advertise", f"127.0.0.1:{thief.port + 1}")
    if not CONTROL:
        thief.do("seeds", "--remove", first["seeds"][0])
    need(wait(lambda: op.version("tracker") == thief.signed()["version"], 20), "the tracker did not get the thief's catalogue")
    thief.stop()

    op.stop()
    shutil.move(op.file("operator"), path("away"))
    public = op.init()
    secret = generate("secret.gguf", 2)
    op.do("publish", secret, "--name", "secret", "--no-profile")
    op.start("host", "--new-swarm")
    op.do("invite", "--revoke", "public")
    kept = op.signed()["charter"]["trackers"][0]["id"] == stolen
    need(Machine("stranger").chat("secret", "--join", public).returncode != 0, "the new swarm is not closed")
    os.makedirs(spy.file("chatter"))
    shutil.copy(path("stolen.key"), spy.file("chatter", "identity.key"))
    got = spy.chat("secret", "--join", public)
    ban = op.attempt("ban", stolen)
    return kept, (f"the new swarm's tracker has {'the stolen key' if kept else 'a new key'}; the thief's chat in the closed swarm "
                  f"{'got the reply' if got.stdout == reference(secret) else 'failed: ' + last(got.stderr)[:90]}; a ban of that key exits {ban.returncode}")


main(test)
