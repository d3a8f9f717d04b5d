#!/usr/bin/env python3
"""If its name does not resolve at the moment that `share --address NAME` starts, it never asks the router for its ports. --control resolves at once."""
from upnp import *


def scenario():
    router, op, hosts = Router(), Node("operator"), f"{ROOT}/hosts"
    entry = f"{PUBLIC} home.example.org\n"
    open(hosts, "w").write(entry * CONTROL)
    open(f"{ROOT}/resolv.conf", "w").write("nameserver 127.0.0.1\n")
    for name in ("hosts", "resolv.conf"):
        subprocess.run(["mount", "--bind", f"{ROOT}/{name}", f"/etc/{name}"], check=True)
    share(op, generate("m", 2, 8), "--no-profile", "--address", f"home.example.org:{op.port}")
    open(hosts, "w").write(entry)
    forwarded = wait(lambda: router.forwards("TCP", op.port), int(os.environ.get("WAIT", 60)))
    return not forwarded, f"since the name came back, the router has {'' if forwarded else 'not '}been asked to forward the port"


main(scenario)
