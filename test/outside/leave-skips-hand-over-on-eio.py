#!/usr/bin/env python3
"""If one listing of the slices folder fails, `leave` takes it for empty, and deletes the swarm's last copies with no hand-over. --control has no fault."""
from lib import *


def scenario():
    if not shutil.which("strace"):
        raise SetUp("this script needs strace")
    swarm = Swarm(m=generate("m", 2, 8)).start()
    donor = swarm.member("donor").donate("100MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    swarm.seed.stop()
    donor.stop()
    before = donor.slices()
    if not CONTROL:
        donor.command[:0] = ["strace", "-f", "-o", f"{ROOT}/strace.log", "-P", f"{donor.dir}/donor/slices", "-e", "trace=getdents64", "-e", "inject=getdents64:error=EIO:when=1"]
    done = donor.do("leave", "--patience", "5s", check=False)
    lost = len(before - donor.slices())
    return lost, f"leave deleted {lost} of {len(before)} last copies, exited {done.returncode}, and said {last(done.stderr)!r}"


main(scenario)
