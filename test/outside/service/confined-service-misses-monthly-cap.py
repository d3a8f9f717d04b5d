#!/usr/bin/env python3
"""H2: at `monthly-cap` all traffic stops, and the processes of one data folder share that cap.

Root installs a donor's service in its usual data folder, which is given to kestrel-service. Root then runs a swarm from the same folder, as the guide has it.
The seed's and the tracker's folders are root's alone, so the service cannot read their counts. When the seed has used up the cap, the donor goes on, with a whole
cap of its own. --control installs with --as-root."""
from servicelib import *


def scenario():
    service_manager()
    # Only this script sees the user, whose number is the one that the stand-in for systemctl uses.
    open(f"{ROOT}/passwd", "w").write("kestrel-service:x:65534:65534::/nonexistent:/usr/sbin/nologin\n" + open("/etc/passwd").read())
    subprocess.run(["mount", "--bind", f"{ROOT}/passwd", "/etc/passwd"], check=True)
    other = Swarm(m=generate("m", 2, 8)).start()
    home = Node("home")
    os.makedirs(f"{ROOT}/.local/share")
    ENV.pop("XDG_DATA_HOME", None)
    home.command = [shutil.copy(shutil.which(KESTREL), f"{ROOT}/kestrel")]
    home.do("service", "install", "--join", other.invite, "--disk", "100MB", "--monthly-cap", "8MB", *home.listen, *["--as-root"] * CONTROL)
    invite = home.do("init", f"127.0.0.1:{Node('own').port}").stdout.strip()
    home.do("publish", generate("big", 4, 16, 2, "--slice", "200kB"), "--name", "big", "--no-profile")
    home.start("host", "--new-swarm")
    Node("friend", invite).do("pull", "big", "--all", "--patience", "15s", check=False)
    need(lambda: "monthly-cap" in home.log(), 30, "the seed to use up the cap")
    time.sleep(70)
    other.seed.stop()
    got = chat(other.member("user"), "m")
    return got.returncode == 0, f"a minute after the cap was used up, the donor {'served a whole chat' if got.returncode == 0 else 'served nothing'}"


main(scenario)
