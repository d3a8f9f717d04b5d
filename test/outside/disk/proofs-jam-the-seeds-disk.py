#!/usr/bin/env python3
"""Sixty donors run `leave` while the seed's file is on a hard disk of 120 MB/s. Each must succeed, and most of the seed's reading must free room.

All have the same 240 MB. With --apart each has 80 MB of a model of 1.2 GB instead, so that few readings can be shared.
With --shrink they lower `disk`, and with --control only three of them act."""
import concurrent.futures
import contextlib
import os
import pathlib
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator

from kit import sh
from lib import CONTROL, ROOT, Node, SetUp, Swarm, generate, main, need, say

DONORS = 60
APART = "--apart" in sys.argv
EXPERTS, HELD = (30, 4) if APART else (6, 12)


@contextlib.contextmanager
def drive(path: str, megabytes: int) -> Iterator[pathlib.Path]:
    """Mounts a file system at path, and yields the file whose existence makes that slow."""
    image, device = path + ".image", path + ".device"
    os.makedirs(path)
    sh("truncate", "-s", f"{megabytes}M", image)
    sh("touch", device)
    sh("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    server = subprocess.Popen([sys.executable, pathlib.Path(__file__).with_name("slowdisk.py"), image, device], stdout=subprocess.PIPE)
    try:
        if not server.stdout or not server.stdout.readline():
            raise SetUp("cannot mount with FUSE")
        sh("mount", "-o", "loop", device, path)
        yield pathlib.Path(image + ".slow")
    finally:
        subprocess.run(["umount", path, device], check=False)
        server.kill()


def size(name: str) -> int:
    return int(name.split("-")[1])


def linked_donors(swarm: Swarm, whole: Node) -> list[Node]:
    """Starts donors whose files are links to another's. Each has room for the smallest slice too, which it fetches as its trial."""
    names = sorted(whole.slices(), key=size)[1:]
    donors = [swarm.member(f"d{i}", ip=f"127.1.{i}.1") for i in range(DONORS)]
    for i, d in enumerate(donors):
        os.makedirs(f"{d.dir}/donor/slices")
        for name in (names[(i + 17 * k) % len(names)] for k in range(HELD)):
            os.link(f"{whole.dir}/donor/slices/{name}", f"{d.dir}/donor/slices/{name}")
        d.do("config", "disk", f"{20 * HELD + 10}MB")
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda d: d.donate(None), donors))
    need(lambda: swarm.status()["donors"] > DONORS, 200, "the donors to count")
    return donors


def measure(swarm: Swarm, donors: list[Node]) -> tuple[bool, str]:
    def read_mb() -> float:
        return int(re.findall(r"rchar: (\d+)", pathlib.Path(f"/proc/{swarm.seed.process.pid}/io").read_text())[0]) / 1e6

    def held_mb() -> float:
        return sum(size(name) for d in donors for name in d.slices()) / 1e6

    began, total, read_before = time.time(), held_mb(), read_mb()
    shrinks = "--shrink" in sys.argv
    commands = [d.spawn("config", "disk", "2MB") if shrinks else d.spawn("leave") for d in donors]

    def busy() -> bool:
        return held_mb() > 2 * len(donors) if shrinks else any(c.poll() is None for c in commands)

    while busy() and time.time() - began < 300:
        time.sleep(3)
        say(f"{total - held_mb():.0f} of {total:.0f} MB are free, and the seed has read {read_mb() - read_before:.0f} MB")
    freed, read, failed = total - held_mb(), read_mb() - read_before, sum(c.poll() != 0 for c in commands)
    jammed = busy() or failed > 0 or freed < read / 2
    return jammed, f"{len(donors)} donors freed {freed:.0f} of {total:.0f} MB in {time.time() - began:.0f} s, the seed read {read:.0f} MB, and {failed} commands failed"


def scenario() -> tuple[bool, str]:
    with drive(f"{ROOT}/drive", 50 * EXPERTS + 100) as slow:
        swarm = Swarm(m=shutil.move(generate("m", 2, EXPERTS, 1, "--slice", "20MB", "--dense", "1MB"), f"{ROOT}/drive")).start()
        try:
            whole = swarm.member("whole", ip="127.2.0.1").donate("2GB", "--mirror")
            need(lambda: len(whole.slices()) == 2 * EXPERTS + 1, 120, "the first donor to fill")
            donors = linked_donors(swarm, whole)
            slow.touch()
            return measure(swarm, donors[:3] if CONTROL else donors)
        finally:
            swarm.seed.kill()


main(scenario)
