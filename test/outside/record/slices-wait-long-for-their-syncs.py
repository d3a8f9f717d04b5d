"""A private chatter's every fsync takes 0.7 s longer (needs strace). After a chat it pulls a model of 19 slices, for up to 40 s,
or with --cut loses power 15 s later and repeats the chat offline. The control has no delay."""
import os
import signal
import sys
import time
import kit
from kit import net


def script(world, control):
    host, _ = net.small_swarm(world, wide=net.synthetic(world, "wide", "--layers 12 --experts 100 --hot-share 0.9"), small=net.synthetic(world, "small", "--layers 3 --experts 6 --slice 90kB"))
    c = kit.machine(world, "c", None, None, None, host.do("invite", check=True).stdout.strip())
    if cut := "--cut" in sys.argv:
        disk = net.Disk(world, c.dir + ".disk")
        c.dir = disk.folder + "/data"
    program = net.KESTREL
    if not control:
        net.KESTREL = f"{world.dir}/slow"
        with open(net.KESTREL, "w") as f:
            f.write(f'#!/bin/sh\nexec strace -f --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:delay_enter=700000 {program} "$@"\n')
        os.chmod(net.KESTREL, 0o755)
    c.start("serve", *["--private"] * (not cut))
    net.KESTREL = program
    if not kit.chat(c, "wide", "hi", 40)["whole"]:
        raise kit.SetUp("the chat failed")
    def files():
        names = os.listdir(f"{c.dir}/chatter/slices")
        return f"{sum('.' not in x for x in names)} synced, {sum('.' in x for x in names)} not"
    print("after the chat:", files())
    if cut:
        time.sleep(15)
        print("at the cut:", files())
        os.killpg(c.process.pid, signal.SIGSTOP)
        disk.lose_power()
        os.killpg(c.process.pid, signal.SIGKILL)
        c.stop(), time.sleep(1), disk.remount()
    began = time.time()
    done = c.do("run", "wide", "hi", "--max-tokens", 40, "--offline", limit=20) if cut else c.do("pull", "small", "--all", limit=40)
    return done.returncode != 0, f"status {done.returncode} after {time.time() - began:.0f} s; {files()}; {done.stderr[:200]!r}"


kit.main(script)
