#!/usr/bin/env python3
"""A donor runs as the packaged unit does, with a monthly cap in the file of --defaults. The owner raises the cap with `config`, and later clears that again.
The running donor then has no cap at all. --control restarts it."""
from lib import *


def test():
    op, donor = Machine("op"), Machine("donor")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    donor.do("join", op.do("invite"))
    open(path("donate.toml"), "w").write('disk = "10MB"\nmonthly-cap = "5GB"\n')
    donor.start("donate", "--defaults", path("donate.toml"))
    status = lambda: json.loads(donor.do("config", "--json"))
    name = "monthly-cap"
    before = status()["settings"][name]
    donor.do("config", name, "9GB")
    cleared = donor.attempt("config", name, "")
    if CONTROL:
        donor.stop()
        donor.start("donate", "--defaults", path("donate.toml"))
    now = status()["settings"].get(name)
    return now != before, f"clearing exited {cleared.returncode} with {last(cleared.stderr)!r}; {name} was {before}, and is {now}"


main(test)
