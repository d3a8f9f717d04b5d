#!/usr/bin/env python3
"""An ordinary donor, with no drive, never takes a copy again once its folder of slices has been away for a second, even after a restart.

Promise (C6, A6): any file in a store may be deleted while the node runs, at the cost of a fetch.
Cause: noteOwnDrive (internal/node/drive.go) runs each second, and SameDisk is false for a folder that is missing, so that is noted as a drive.
With --move the folder is moved away and back. --control deletes only the files."""
from lib import *


def scenario():
    swarm = Swarm(first=generate("first", 1, 8, 1, "--dense", "21kB")).start("--unpaced")
    donor = swarm.member("donor").donate("20MB")
    need(lambda: swarm.least("first") == 1, 90, "a copy")
    folder = f"{donor.dir}/donor/slices"
    if CONTROL:
        for name in donor.slices():
            os.remove(f"{folder}/{name}")
    elif "--move" in sys.argv:
        os.rename(folder, f"{folder}.away"), time.sleep(3), os.rename(f"{folder}.away", folder)
    else:
        shutil.rmtree(folder)
    time.sleep(3)
    donor.kill()
    donor.donate("20MB")
    swarm.publish("m", generate("m", 1, 12, 2, "--dense", "40kB"))
    fills = wait(lambda: swarm.least("m") == 1 == swarm.least("first"), 20)
    return not fills, f"{swarm.brief()}; a drive is expected: {os.path.exists(f'{donor.dir}/donor/slices-on-own-drive')}"


main(scenario)
