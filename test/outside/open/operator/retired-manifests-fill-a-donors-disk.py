"""A swarm has 730 tiny models, and 1,000 bans. A donor that gives 20 MB is banned, and the operator then declares a theft. The control only rotates the key."""
import concurrent.futures
import glob
import os
import shutil
import time
from kit import Operator
from lib import CONTROL, ROOT, Node, generate, main, need, say, tmpfs

MODELS, HEADROOM = 730, 100e6


def scenario():
    op = Operator()
    tiny = generate("tiny", 1, 8, 1, "--slice", "4kB", "--dense", "8kB")
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda i: op.publish(tiny, f"model-{i}"), range(MODELS)))
    op.do("ban", *(os.urandom(32).hex() for _ in range(1000)))
    op.host("--new-swarm")
    tmpfs(f"{ROOT}/donor", "220m")
    donor = Node("donor", op.invite).donate("20MB", "--headroom", str(int(HEADROOM)))
    need(lambda: len(glob.glob(f"{donor.dir}/donor/**/*.manifest", recursive=True)) == MODELS, 90, "the donor to get the manifests")
    op.do("ban", donor.id)
    need(lambda: any("banned" in p for p in donor.problems()), 30, "the donor to hear of its ban")
    before = shutil.disk_usage(donor.dir)

    op.do("rotate-key", *["--stolen"] * (not CONTROL))
    for _ in range(40):
        time.sleep(1)
        if shutil.disk_usage(donor.dir).free < HEADROOM:
            time.sleep(5)
            break
    after = shutil.disk_usage(donor.dir)
    say("the catalogue has", os.path.getsize(f"{op.dir}/operator/catalog.json"), "bytes")
    return after.free < HEADROOM, (f"a donor with disk 20MB and headroom 100MB went from {before.used / 1e6:.0f} to {after.used / 1e6:.0f} MB, "
                                   f"and left {after.free / 1e6:.0f} MB free")


main(scenario)
