#!/usr/bin/env python3
"""A `pull --all` some of whose slices could not be written must fetch them again or fail, even if another command runs meanwhile. Needs root and a loop device.

The control leaves out the other command."""
import subprocess, time
from storm import lib


def script(world, control):
    host, member = lib.small_swarm(world, big=lib.synthetic(world, "big", "--layers 8 --experts 32"), small=lib.synthetic(world, "small", "--layers 1 --experts 4 --seed 2"))
    for n in range(4):
        if result := attempt(world, member(f"c{n}"), control):
            return result
    raise lib.SetUp("the pull never outlived the errors")


def attempt(world, node, control):
    disk = lib.Disk(world, node.dir)
    node.start("serve", "--max-download", "4Mbit")
    node.do("pull", "--all", "small", check=True)
    pull = node.spawn(["pull", "--all", "big"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    lib.wait_for("the pull to be under way", lambda: len(lib.slices(node, "chatter")) > 40)
    with disk.failing():
        time.sleep(1.5)
    time.sleep(1)
    if pull.poll() is not None:
        return None
    other = "" if control else f"a pull of a model that is whole exits {node.do('pull', '--all', 'small').returncode}; "
    pull.communicate()
    model = next(m for m in lib.json.loads(node.do("list", "--json", check=True).stdout)["models"] if m["name"] == "big")
    lacks = model["slices"] - model["local_slices"]
    return lacks and pull.returncode == 0, f"{other}the pull that met the errors exits {pull.returncode}, with {lacks} of {model['slices']} slices missing"


lib.main(script)
