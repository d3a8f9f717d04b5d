#!/usr/bin/env python3
"""A donor with 200,000 slices starts, counts, and then runs `leave`. Neither process may take over 200 MB.

Each runs under a limit on its data, so that the system refuses it more than that. Such a limit also counts what is mapped and never
used, but not the program's own file, so it is corrected by what an idle program has of each.
With --shrink it lowers `disk` to a tenth first, and with --force too it forces that.
$SLICES names a folder that keeps the slices from one run to the next."""
import concurrent.futures
import os
import subprocess
import sys
import time

from lib import CONTROL, ROOT, Node, Swarm, generate, last, main, need, say

MODELS = 1 if CONTROL else 10
LIMIT_BYTES = 200_000_000


def slices_folder(swarm: Swarm) -> str:
    """Returns a folder that has every slice."""
    folder = os.environ.get("SLICES", f"{ROOT}/slices")
    if not os.path.exists(folder):
        user = swarm.member("user")
        for i in range(MODELS):
            user.do("pull", f"m{i}", "--all", *user.listen, timeout=600)
        os.rename(f"{user.dir}/chatter/slices", folder)
    return folder


def end_of(process: subprocess.Popen[str]) -> tuple[int, float]:
    """Waits for a process, and returns its exit status and the peak of its resident megabytes."""
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    return process.returncode, usage.ru_maxrss * 1024 / 1e6


def data_limit_bytes(swarm: Swarm) -> int:
    idle = swarm.member("idle")
    idle.start("serve", *idle.listen)
    unused_mib = idle.megabytes("VmData") - idle.megabytes("VmRSS")
    idle.kill()
    return LIMIT_BYTES + int(unused_mib * 2**20)


def scenario() -> tuple[bool, str]:
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        files = list(pool.map(lambda i: generate(f"m{i}", 80, 250, i + 1, "--slice", "1kB", "--dense", "20kB"), range(MODELS)))
    swarm = Swarm(**{f"m{i}": path for i, path in enumerate(files)}).start("--unpaced")
    # A seed proves only 128 slices a second to a donor that is not trusted.
    donor = Node("donor", swarm.operator.do("enrol", "nas").stdout.strip(), ip="127.1.1.1")
    os.makedirs(f"{donor.dir}/donor/slices")
    for file in os.scandir(slices_folder(swarm)):
        if file.name.count("-") == 2:
            os.link(file.path, f"{donor.dir}/donor/slices/{file.name}")
    held = len(donor.slices())
    donor.command = ["prlimit", f"--data={data_limit_bytes(swarm)}", *donor.command]

    began = time.time()
    donor.donate("1GB")

    def counts() -> bool:
        return all(m["least_copies"] == 1 for m in swarm.status()["models"] or [{"least_copies": 0}])

    need(lambda: donor.megabytes() is None or counts(), 600, "the donor's copies to count")
    say(f"{held} slices count after {time.time() - began:.0f} s")
    if "--shrink" in sys.argv:
        donor.do("config", "disk", str(100 * held), *["--delete-last-copies"] * ("--force" in sys.argv), check=False, timeout=600)
        need(lambda: donor.megabytes() is None or len(donor.slices()) < held / 9, 2400, "the donor to shrink")
    if donor.megabytes() is None:
        return True, f"the donor ended: {donor.log()[-300:]}"
    donor.process.terminate()
    _, donate_mb = end_of(donor.process)
    say(f"donate took {donate_mb:.0f} MB")

    began = time.time()
    status, leave_mb = end_of(donor.spawn("leave"))
    left = len(donor.slices())
    failed = status != 0 or left > 0 or max(donate_mb, leave_mb) > LIMIT_BYTES / 1e6
    return failed, (f"with {held} slices, donate took {donate_mb:.0f} MB, and leave {leave_mb:.0f} MB and {time.time() - began:.0f} s, "
                    f"and left {left}: {last(donor.log())}")


main(scenario)
