#!/usr/bin/env python3
"""G17 and G20, and the help of `service install`: "If the new service does not start, the earlier service and settings are put back."

Root has installed a donor's service with an earlier version, on a data folder that belongs to a user. After the upgrade root installs it again, as the
changelog advises. The new service runs as that user, cannot use the files that the earlier one made as root, and exits. The "earlier" service that is put
back runs as that user too, so no donor runs, and the copies are gone from the swarm.
The earlier version is 0c4d4d6. With --drive it is cb4b95a, and the donor's folder is linked to a drive of root's. --control adds --as-root."""
import servicelib
from servicelib import *


def scenario():
    service_manager()
    # This build talks both to the donor's earlier program and to the present one.
    new, servicelib.KESTREL = KESTREL, os.environ["KESTREL_CB4B95A"]
    swarm = Swarm(m=generate("m", 2, 8)).start()
    servicelib.KESTREL = new
    donor = swarm.member("donor")
    os.chown(donor.dir, 65534, 65534)
    if "--drive" in sys.argv:
        os.makedirs(f"{ROOT}/drive/kestrel", 0o700)
        os.symlink(f"{ROOT}/drive/kestrel", f"{donor.dir}/donor")
    donor.command[0] = program = f"{ROOT}/kestrel"
    shutil.copy(os.environ["KESTREL_CB4B95A" if "--drive" in sys.argv else "KESTREL_0C4D4D6"], program)
    donor.do("service", "install", "--disk", "100MB", *donor.listen)
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    os.remove(program)
    shutil.copy(shutil.which(KESTREL), program)
    done = donor.do("service", "install", *["--as-root"] * CONTROL, check=False)
    time.sleep(12)
    systemctl("reboot")
    counted = wait(lambda: swarm.least("m") == 1, 40) and not time.sleep(15) and swarm.least("m") == 1
    units = enabled_units()
    running = [u for u in units if systemctl("is-active", u) == "active"]
    users = [re.search(r"^User=(.*)", open(f"/etc/systemd/system/{u}").read(), re.M)[1] for u in units]
    return not (running and counted), (f"install exited {done.returncode} with {last(done.stderr)[:90]!r}; after a reboot {len(running)} service runs, the unit's user is {users}, "
                                       f"the swarm has {swarm.least('m')} copies, and the log ends {[last(systemctl('log', u)) for u in units]}")


main(scenario)
