#!/usr/bin/env python3
"""Times each command on a model of tiny slices, so that work which grows faster than the number of slices stands out.

usage: time-commands.py KESTREL SCRATCH_DIR SLICES

Run it in a network namespace of its own, with SCRATCH_DIR on a tmpfs. journal/time-per-slice.md has the results.
For each step it prints the seconds that passed, the command's CPU seconds, and those of the nodes that ran meanwhile.
$PARTS chooses among chatter, donor and models, and $LIMIT_S is how long a step may take.
"""

import json
import os
import pathlib
import resource
import subprocess
import sys
import time
from collections.abc import Callable

KESTREL = os.path.abspath(sys.argv[1])
EXPERTS = 250
LAYERS = int(sys.argv[3]) // EXPERTS
SHAPE = f"--experts {EXPERTS} --slice 1kB --dense 1kB"
LIMIT_S = int(os.environ.get("LIMIT_S", "120"))
nodes: dict[str, subprocess.Popen[bytes]] = {}
invite: list[str] = []


def line(folder: str, words: str) -> list[str]:
    return [KESTREL, "--data", folder, *(invite if folder != "operator" else []), *words.split()]


def do(folder: str, words: str) -> str:
    return subprocess.run(line(folder, words), capture_output=True, text=True, timeout=LIMIT_S, check=True).stdout


def start(folder: str, words: str) -> None:
    with open(f"{folder}.log", "a") as log:
        node = subprocess.Popen(line(folder, f"{words} --http 127.0.0.1:{4180 + len(nodes)} --json"), stdout=subprocess.PIPE, stderr=log)
    nodes[folder] = node
    if node.stdout is None or not node.stdout.readline():
        raise subprocess.SubprocessError(f"{folder} did not start")


def node_seconds() -> dict[str, float]:
    used = {}
    for name, node in nodes.items():
        if node.poll() is None:
            fields = pathlib.Path(f"/proc/{node.pid}/stat").read_text().split()
            used[name] = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
    return used


def child_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def step(name: str, work: Callable[[], object]) -> None:
    before = node_seconds()
    children = child_seconds()
    began = time.time()
    failure = ""
    try:
        work()
    except subprocess.SubprocessError as e:
        failure = f"FAILED: {str(getattr(e, 'stderr', '') or e).strip()[-200:]}"
    seconds = time.time() - began
    own = child_seconds() - children
    others = " ".join(f"{node} {used - before.get(node, 0):.1f}" for node, used in node_seconds().items())
    print(f"{name:32} {seconds:6.1f} s {own:6.1f} CPU  {others}  {failure}", flush=True)


def timed(folder: str, words: str, note: str = "") -> None:
    step(f"{words[:24]} {note}", lambda: do(folder, words))


def wait(done: Callable[[], bool]) -> None:
    end = time.time() + LIMIT_S
    while not done():
        if time.time() > end:
            raise subprocess.SubprocessError("it took too long")
        time.sleep(1)


def stop(folder: str) -> None:
    nodes[folder].terminate()
    nodes[folder].wait()


def has_copies() -> bool:
    return bool(json.loads(do("operator", "status --json"))["models"][0]["least_copies"])


def files_in(folder: str) -> int:
    return len(os.listdir(folder))


def chatter_steps() -> None:
    chat = "run m Hello --max-tokens 8"
    for words in "list", "show m", chat, "pull m", "pull --all m":
        timed("chatter", words)
    for words in "pull --all m", "list", "show m", chat, "doctor", "export m out.gguf":
        timed("chatter", words, "(whole)")
    timed("chatter", f"config cache {LAYERS * EXPERTS // 2}kB")
    timed("chatter", "pull --all half", "(evicts)")
    timed("chatter", "export m tight.gguf", "(evicts)")
    timed("chatter", "rm half")
    for words in "import m m.gguf", chat, "list", "import --copy m m.gguf", "rm m":
        timed("importer", words)


def change_in_files(name: str, folder: str) -> None:
    """Counts the files that come or go in 15 s. Orders and proofs are paced, so the whole job would time only that pace."""
    before = files_in(folder)
    step(f"{name}, 15 s", lambda: time.sleep(15))
    print(f"  {abs(files_in(folder) - before)} slices", flush=True)


def donor_steps() -> None:
    folder = "donor/donor/slices"
    start("donor", "donate --disk 1GB")
    change_in_files("donate", folder)
    stop("donor")
    do("spare", "import --copy m m.gguf")
    for path in pathlib.Path("spare/chatter/slices").glob("*-*"):
        path.rename(pathlib.Path(folder, path.name))
    step("donate (full), start", lambda: start("donor", "donate --disk 1GB"))
    step("donate (full), until it counts", lambda: wait(has_copies))
    timed("operator", "status")
    step("25 s of rest", lambda: time.sleep(25))
    timed("donor", "pull --all m", "(beside)")
    do("donor", f"config disk {LAYERS * EXPERTS // 2}kB")
    change_in_files("config disk", folder)
    stop("donor")
    nodes["donor"] = subprocess.Popen(line("donor", "leave"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(10)
    change_in_files("leave", folder)
    stop("donor")
    timed("donor", "leave --force")


def many_models() -> None:
    """Restarts the seed with 50 models of the same size, and waits until its tracker knows that it has them."""
    stop("operator")
    for i in range(49):
        do("operator", f"generate {i}.gguf --layers {LAYERS} {SHAPE} --seed {10 + i}")
        do("operator", f"publish {i}.gguf --name m{i} --no-profile")
    step("host (50 models), start", lambda: start("operator", "host --unpaced"))
    timed("late", "run m48 Hello --max-tokens 8")
    step("20 s of rest", lambda: time.sleep(20))
    timed("late", "list")
    timed("operator", "status")
    timed("operator", "publish half.gguf --name extra --no-profile")
    step("10 s of rest", lambda: time.sleep(10))


def main() -> None:
    os.chdir(sys.argv[2])
    timed("operator", f"generate m.gguf --layers {LAYERS} {SHAPE}")
    do("operator", f"generate half.gguf --layers {LAYERS * 2 // 5} {SHAPE} --seed 2")
    do("operator", "init 127.0.0.1:4100")
    invite.extend(["--join", do("operator", "invite").strip()])
    timed("operator", "publish m.gguf --name m --no-profile")
    step("host, start", lambda: start("operator", "host --new-swarm --unpaced"))
    timed("operator", "publish half.gguf --name half --no-profile")
    parts = os.environ.get("PARTS", "chatter donor")
    if "chatter" in parts:
        chatter_steps()
    timed("operator", "withdraw half")
    if "donor" in parts:
        donor_steps()
    if "models" in parts:
        many_models()


try:
    main()
finally:
    for running in nodes.values():
        running.kill()
