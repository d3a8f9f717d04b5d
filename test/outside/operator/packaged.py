"""Lays out what the Debian and RPM packages install, where only this script sees it."""
from lib import *

UNIT, NOBODY = "kestrel@donate.service", 65534


def packaged_donor(swarm, disk):
    """Starts kestrel@donate from the packaged unit, and returns a node whose commands run as the guide runs them."""
    service_manager()
    for folder in ("/var/lib", f"{ROOT}/etc"):
        tmpfs(folder, "2g")
    shutil.copy(shutil.which(KESTREL), f"{ROOT}/bin/kestrel")
    unit = open(f"{SRC}/packaging/kestrel@.service").read().replace("/usr/bin/kestrel", f"{ROOT}/bin/kestrel").replace("/etc/kestrel", f"{ROOT}/etc")
    open("/etc/systemd/system/kestrel@.service", "w").write(unit)
    os.chmod(f"{ROOT}/etc", 0o755)
    donor = Node("donor", user=NOBODY)
    donor.dir = "/var/lib/kestrel/donate"
    os.makedirs(donor.dir)
    os.chown(donor.dir, NOBODY, NOBODY)
    donor.command = [f"{ROOT}/bin/kestrel", "--data", donor.dir]
    open(f"{ROOT}/etc/donate.toml", "w").write(f'disk = "{disk}"\nlisten = "127.0.0.1:{donor.port}"\n')
    donor.do("join", swarm.invite)
    systemctl("enable", UNIT)
    systemctl("start", UNIT)
    need(lambda: running(donor), 20, "the service to start")
    return donor


def running(donor):
    status = json.loads(donor.do("config", "--json").stdout)
    return status if status.get("command") else None
