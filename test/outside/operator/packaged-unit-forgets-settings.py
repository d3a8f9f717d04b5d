#!/usr/bin/env python3
"""Under kestrel@donate, `pause` and `config` succeed, but save to a file that the service never reads. --control does not restart the service."""
from packaged import *


def scenario():
    swarm = Swarm(m=generate("m", 2, 8)).start()
    donor = packaged_donor(swarm, "10MB")
    wanted = {"disk": "50MB", "monthly-cap": "1GB", "paused": "true"}
    confirmed = {k: v for k, v in wanted.items() if donor.do(*(["pause"] if k == "paused" else ["config", k, v]), check=False).returncode == 0}
    if not CONTROL:
        systemctl("reboot")
    status = need(lambda: running(donor), 20, "the service to start again")
    lost = {k: status["settings"].get(k) for k, v in confirmed.items() if status["settings"].get(k) != v}
    return lost, f"confirmed: {confirmed}; the running service differs in {lost}, and is {'paused' if status['traffic']['paused'] else 'not paused'}"


main(scenario)
