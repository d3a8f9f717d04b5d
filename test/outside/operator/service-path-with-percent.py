#!/usr/bin/env python3
"""`service install` writes the data folder into the unit without escaping it for systemd. --control uses a plain name.
The unit is read by the real systemd-analyze."""
from lib import *


def scenario():
    if not shutil.which("systemd-analyze"):
        raise SetUp("this script needs systemd-analyze")
    service_manager()
    swarm, wrong = Swarm(m=generate("m", 2, 8)), []
    for name in ["plain name"] if CONTROL else ["My%20Disk", "100%used", "50%free", r"back\tup"]:
        node = swarm.member(name)
        before = set(enabled_units())
        node.do("service", "install", "--as-root", "--disk", "100MB", *node.listen)
        unit, = set(enabled_units()) - before
        seen = subprocess.run(["systemd-analyze", "verify", f"/etc/systemd/system/{unit}"], capture_output=True, text=True, env=ENV | {"SYSTEMD_LOG_LEVEL": "debug"})
        text = seen.stdout + seen.stderr
        line = next((l for l in text.splitlines() if "Command Line:" in l and " donate " in l), None)
        refusal = next((l for l in text.splitlines() if unit in l and "specifier" in l), None)
        if not line and not refusal:
            raise SetUp(f"systemd-analyze said nothing of the command: {last(text)}")
        folder = line and line.split("--data ")[1].split(" --llama-dir")[0].strip('"').replace("\\\\", "\0").replace("\\t", "\t").replace("\0", "\\")
        if folder != node.dir:
            wrong.append(f"{name!r} -> " + (repr(folder) if line else "unit refused"))
    return wrong, f"install succeeded each time, and systemd reads the data folder as: {wrong or 'given'}"


main(scenario)
