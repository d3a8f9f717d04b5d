"""C20, H5: under serve, run refuses a flag whose value is the very one that serve uses, if serve has it by default.

--control gives serve the flag too."""
from lib import *


def check():
    _, member = swarm(m=model(" ok"))
    flag = ["--gpu-layers", "-1"]
    done = reply(member().serve(*flag * CONTROL), "m", *flag)
    return done.returncode != 0, f"run exited with {done.returncode}: {(done.stdout or done.stderr).strip()[:160]}"


main(check)
