#!/usr/bin/env python3
"""`host` starts with a seed whose key is not listed yet. The operator then runs `rotate-key --stolen-folder`, which replaces that key, and takes
half a minute to restart `host`. The swarm must not trust the replaced key again.

Control: the seed's key is listed from the start."""
import os
from lib import CONTROL, Host, main, wait
from kits.signing import small


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    op.stop()
    if not CONTROL:
        os.remove(f"{op.dir}/seed/identity.key")
    op.host()
    op.do("rotate-key", "--stolen-folder")
    stolen = set(op.catalogue("operator")["access"]["banned_peers"])
    back = wait(lambda: stolen & set(op.catalogue("operator")["seeds"]), 30)
    return back, f"the catalogue lists {'a' if back else 'no'} key that was replaced as stolen among its seeds"


main(scenario)
