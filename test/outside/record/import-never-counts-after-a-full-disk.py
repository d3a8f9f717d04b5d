"""A donor's imported file is a copy. The donor restarts while another program has filled its disk, and room is made a few seconds later.
The file must count again."""
import glob
import os
import shutil
import signal
import time
import kit
from kit import net


def script(world, control):
    path = net.synthetic(world, "m", "--layers 4 --experts 50")
    host, member = net.small_swarm(world, m=path)
    donor = member("d")
    disk = net.Disk(world, donor.dir)
    def counts():
        return [m["by_copies"] for m in net.status(host)["models"]]
    donor.start("donate", "--disk", "1MB", "--headroom", "0")  # Otherwise it may free room itself, by deleting its other copies.
    net.wait_for("the donor to count", lambda: any(sum(c[1:]) for c in counts()))
    donor.do("import", "m", shutil.copy(path, f"{world.dir}/own.gguf"), check=True)
    net.wait_for("the file to count", lambda: net.least_copies(host) == 1)
    net.wait_for("a voucher", lambda: glob.glob(f"{donor.dir}/donor/swarms/*/voucher*"), 150)  # A donor that has none holds its imports back at its start.
    donor.stop(signal.SIGTERM)
    disk.sync()  # Blocks that the donor has just freed cannot be filled before this.
    filler = kit.fill(disk, 1_500_000_000 * control)
    if not donor.start():
        raise kit.SetUp("the donor did not start")
    time.sleep(3)
    if not control and shutil.disk_usage(disk.folder).free:
        raise kit.SetUp("the disk did not stay full")
    os.remove(filler)
    for waited in range(int(os.environ.get("WAIT", 45))):
        if net.least_copies(host) == 1:
            return False, f"the file counted again {waited} s after there was room"
        time.sleep(1)
    kit.say(*[line for line in open(donor.log) if "imported" in line], donor.get("/healthz"))
    return True, f"{waited + 1} s after there was room, the sound file still does not count: slices by copies {counts()}"


kit.main(script)
