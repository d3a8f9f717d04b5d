#!/usr/bin/env python3
"""`service install --join OTHER` fails, and says that nothing was installed. The service that is put back donates to the other swarm. --control leaves out --join."""
from homelib import *
import socket


def scenario():
    service_manager()
    swarm = Swarm(m=generate("m", 2, 8)).start()
    other = Node("other")
    other.do("init", f"127.0.0.1:{other.port}")
    other.do("publish", generate("n", 2, 8, 2), "--name", "n", "--no-profile")
    other.start("host", "--new-swarm")
    donor = Node("donor")
    donor.do("join", swarm.invite)
    donor.do("service", "install", "--as-root", "--disk", str(os.path.getsize(f"{ROOT}/m.gguf") * 5 // 4), "--headroom", "0", *donor.listen)
    need(lambda: len(donor.slices()) >= swarm.model("m")["slices"] > 0, 60, "the donor to fill")
    had, invite = donor.slices(), open(f"{donor.dir}/invite").read()
    joining = [] if CONTROL else ["--join", other.do("invite").stdout.strip()]
    done = donor.do("service", "install", "--as-root", *joining, "--listen", f"127.0.0.1:{other.port}", check=False)  # That port is taken.
    time.sleep(15)
    moved = open(f"{donor.dir}/invite").read() != invite
    running = [u for u in enabled_units() if systemctl("is-active", u) == "active"]
    return moved or not running, (f"install exited {done.returncode} with {last(done.stderr)[:70]!r}; {len(running)} service runs, in the {'other' if moved else 'same'} swarm, "
                                  f"and has {len(had & donor.slices())} of its {len(had)} copies")


main(scenario)
