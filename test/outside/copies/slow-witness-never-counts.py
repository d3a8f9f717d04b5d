#!/usr/bin/env python3
"""A donor's cap is lowered. The other holder, which is the seed, has a sound copy on a disk that reads a few megabytes a second. Needs strace.

Control: the disk is twice as fast."""
from lib import *
import lib


def scenario():
    swarm = Swarm(m=generate("m", 2, 20, 1, "--slice", "4MB")).start("--unpaced")
    a = swarm.member("a").donate("1GB")
    need(lambda: swarm.least("m") == 1, 90, "one copy")
    before = len(a.slices())
    delay_us = 110_000 if CONTROL else 220_000
    trace = f"{ROOT}/trace"
    lib._children.append(subprocess.Popen(["strace", "-qq", "-f", "-p", str(swarm.seed.process.pid), "-o", trace, "-e", "trace=pread64,preadv2", "-e", f"inject=pread64,preadv2:delay_exit={delay_us}"]))
    time.sleep(2)
    a.do("config", "disk", "1MB")
    began = time.time()
    wait(lambda: len(a.slices()) < before - 10, 130)
    read = sum(map(int, re.findall(r"= (\d+) \(DELAYED", open(trace).read())))
    if not read:
        raise SetUp("the seed's reads were not slowed")
    left = len(a.slices())
    return left >= before - 10, f"after {time.time() - began:.0f} s the donor has {left} of its {before} slices; the seed has read {read / 1e6:.0f} MB as its witness"


main(scenario)
