#!/usr/bin/env python3
"""G17 (an upgrade keeps weights) and G20 (the service can write "on any drive to which you have linked its weights").

A user's data folder has donor/slices linked to the same user's folder on another drive, and a service that root installed with cb4b95a has filled it. After the upgrade root
installs the service again, as the changelog advises. That reports success, but the service now runs as the user, who cannot read the slices that root wrote.
The swarm loses all of this donor's copies, with no hand-over. --control leaves out the link."""
from servicelib import *


def scenario():
    service_manager()
    swarm = Swarm(m=generate("m", 2, 8)).start()
    donor = swarm.member("donor")
    drive = f"{ROOT}/drive/slices"
    os.makedirs(drive)
    os.mkdir(f"{donor.dir}/donor")
    if not CONTROL:
        os.symlink(drive, f"{donor.dir}/donor/slices")
    for folder in [donor.dir, f"{donor.dir}/donor", drive]:
        os.chown(folder, 65534, 65534)
    donor.command[0] = program = f"{ROOT}/kestrel"
    shutil.copy(os.environ["KESTREL_CB4B95A"], program)
    donor.do("service", "install", "--disk", "100MB", *donor.listen)
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    swarm.seed.stop()
    os.remove(program)
    shutil.copy(shutil.which(KESTREL), program)
    done = donor.do("service", "install", check=False)
    time.sleep(15)
    got = chat(swarm.member("user"), "m", patience="20s")
    return got.stdout != reference(f"{ROOT}/m.gguf"), (f"install exited {done.returncode}; the donor has {len(donor.slices())} files, the swarm counts {swarm.least('m')} copies, "
                                                       f"and a chat {'worked' if got.returncode == 0 else 'failed: ' + last(got.stderr)}")


main(scenario)
