#!/usr/bin/env python3
"""`service install` takes down the working service before it knows that the new one can run.
By default the data folder's disk is full. With --typo, the new setting is one that `donate` refuses. --control has neither."""
from lib import *


def scenario():
    service_manager()
    swarm = Swarm(m=generate("m", 2, 8)).start()
    tmpfs(f"{ROOT}/donor", "20m")
    donor = swarm.member("donor")
    donor.do("service", "install", "--as-root", "--disk", "10MB", "--headroom", "0", *donor.listen)
    need(lambda: len(donor.slices()) >= swarm.model("m")["slices"] > 0, 60, "the donor to fill")
    flags = ["--disk", "5MB"]
    if "--typo" in sys.argv and not CONTROL:
        flags = ["--listen", str(donor.port)]  # The colon is missing.
    elif not CONTROL:
        # Another program goes on writing, as a download or a log does.
        writer = subprocess.Popen(["sh", "-c", f"while :; do cat /dev/zero >> {donor.dir}/other; sleep 0.01; done"], stderr=subprocess.DEVNULL)
        time.sleep(1)
    done = donor.do("service", "install", "--as-root", *flags, check=False)
    if "--typo" not in sys.argv and not CONTROL:
        writer.kill()
        writer.wait()
        os.remove(f"{donor.dir}/other")
    systemctl("reboot")
    time.sleep(3)
    units = enabled_units()
    running = [u for u in units if systemctl("is-active", u) == "active"]
    why = f"; its log ends {last(systemctl('log', units[0]))!r}" if units and not running else ""
    return not running, f"install exited {done.returncode} with {last(done.stderr)!r}; after a reboot {len(units)} services are enabled and {len(running)} run{why}"


main(scenario)
