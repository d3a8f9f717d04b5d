#!/usr/bin/env python3
"""A disk that gives EIO for two seconds, and loses nothing, must not cost the intact slices on it. Needs root and a loop device.

By default the disk is that of the swarm's last donor. With --cache it holds a pulled model, and with --import only a GGUF file that was imported in place."""
import contextlib, shutil, signal, sys, time
from storm import lib


def script(world, control):
    path = lib.synthetic(world, "m", "--layers 4 --experts 16")
    host, member = lib.small_swarm(world, m=path)
    node, reply = member("volunteer"), host.do("run", "--file", path, "hello", "--max-tokens", 8, check=True).stdout
    disk = lib.Disk(world, f"{world.dir}/usb" if "--import" in sys.argv else node.dir)
    fault = contextlib.nullcontext if control else disk.failing
    if "--import" in sys.argv or "--cache" in sys.argv:
        node.do(*(["import", "m", shutil.copy(path, disk.folder)] if "--import" in sys.argv else ["pull", "--all", "m"]), check=True)
        host.stop()
        node.do("run", "--offline", "m", "hello", "--max-tokens", 8, check=True)
        node.start("serve", "--offline")
        disk.forget_cache()
        with fault():
            node.chat("m", [lib.user("hello")], limit=20)
        node.stop(signal.SIGTERM)
        disk.remount()
        done = node.do("run", "--offline", "m", "hello", "--max-tokens", 8, "--patience", "3s")
        return done.stdout != reply, f"with the disk healthy again and after a restart, an offline chat {'works' if done.stdout == reply else 'fails: ' + done.stderr.strip()[-200:]}"

    total = lib.status(host)["models"][0]["slices"]
    node.start("donate", "--disk", "100MB")
    lib.wait_for("a whole copy", lambda: len(lib.slices(node)) == total)
    host.stop()
    host.start("tracker", "--new-swarm")  # The seed is gone.
    lib.wait_for("the donor to count", lambda: lib.least_copies(host) == 1)
    time.sleep(5)
    chatter = member("chatter")
    disk.forget_cache()
    with fault():
        chat = chatter.spawn(["run", "m", "hello", "--max-tokens", 8], stdout=-3, stderr=-3)
        time.sleep(2)
    chat.kill()
    node.stop(signal.SIGTERM)
    disk.remount()
    left = len(lib.slices(node))
    return left < total, f"the swarm's only holder has {left} of its {total} slice files left"


lib.main(script)
