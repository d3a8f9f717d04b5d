"""Shared by the scripts in this folder."""
import time


def donor(swarm, i, disk, *flags):
    """Starts a donor in a network of its own."""
    node = swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1")
    return node.donate(disk, *flags)


def size(names):
    return sum(int(name.split("-")[1]) for name in names)


def deletions(donors, seconds):
    """Counts the slice files that go from some donors' disks."""
    count, before, end = 0, [d.slices() for d in donors], time.time() + seconds
    while time.time() < end:
        time.sleep(0.05)
        now = [d.slices() for d in donors]
        count += sum(len(was - has) for was, has in zip(before, now, strict=False))
        before = now
    return count
