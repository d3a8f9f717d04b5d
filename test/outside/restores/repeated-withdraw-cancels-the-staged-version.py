#!/usr/bin/env python3
"""A model has a released and a staged version. The operator withdraws the released one, and the sync of operator/ fails. If the error says to
run the command again, the script does so. The staged version must still be there to release.

Control: no sync fails."""
import subprocess
from lib import CONTROL, ENV, Host, SetUp, last, main, say
from kits.signing import small


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    op.do("publish", small("v2", 2), "--name", "m", "--no-profile", "--staged")
    failing = ["strace", "-f", "-o", "/dev/null", "-P", f"{op.dir}/operator", "-e", "inject=fsync:error=EIO"] * (not CONTROL)
    for _ in range(1 if CONTROL else 2):  # The first try fails before it has signed.
        first = subprocess.run([*failing, *op.command, "withdraw", "m"], capture_output=True, text=True, env=ENV, timeout=60)
        say("withdraw:", first.stderr)
    if bool(first.returncode) == CONTROL:
        raise SetUp("the first command did not end as planned")
    if "run the command again" in first.stderr:
        again = op.do("withdraw", "m", check=False)
        say(f"again: status {again.returncode}, output {again.stdout + again.stderr!r}")
    release = op.do("release", "m", check=False)
    return release.returncode, f"release says: {last(release.stderr if release.returncode else release.stdout)}"


main(scenario)
