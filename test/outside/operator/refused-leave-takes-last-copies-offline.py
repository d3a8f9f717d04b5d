#!/usr/bin/env python3
"""A `leave` that refuses to go on has already stopped the donor and removed its service. --control does not try to leave."""
from lib import *


def scenario():
    service_manager()
    model = generate("m", 2, 8)
    swarm = Swarm(m=model).start()
    donor = swarm.member("donor")
    donor.do("service", "install", "--as-root", "--disk", "100MB", *donor.listen)
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    swarm.seed.stop()
    said = ""
    donor.do("pause")
    if not CONTROL:
        done = donor.do("leave", check=False)
        if done.returncode == 0:
            raise SetUp("leave went ahead")
        said = f"leave said {last(done.stderr)!r}; "
    donor.do("resume")
    systemctl("reboot")
    got = chat(swarm.member("chatter"), "m", patience="20s")
    lost = got.stdout != reference(model)
    return lost, f"{said}after resume and a reboot the services are {enabled_units()}, {len(donor.slices())} last copies are on the disk, and a chat " + (f"fails: {last(got.stderr)}" if lost else "works")


main(scenario)
