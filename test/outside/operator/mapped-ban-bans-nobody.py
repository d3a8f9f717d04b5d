#!/usr/bin/env python3
"""A ban of ::ffff:198.51.100.0/120 is accepted and listed, but shuts nobody out. --control writes it as 198.51.100.0/24."""
from lib import *


def scenario():
    subprocess.run(["ip", "addr", "add", "198.51.100.7/32", "dev", "lo"], check=True)
    swarm = Swarm(m=generate("m", 2, 8)).start()
    swarm.member("donor", ip="198.51.100.7").donate("100MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    done = swarm.operator.do("ban", "198.51.100.0/24" if CONTROL else "::ffff:198.51.100.0/120", check=False)
    out = wait(lambda: swarm.least("m") == 0, 15)
    return done.returncode == 0 and not out, f"ban exited {done.returncode} and lists {done.stdout.split()}; the donor is {'out' if out else 'still counted'}"


main(scenario)
