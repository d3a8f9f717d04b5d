#!/usr/bin/env python3
"""Strangers on 40 networks open QUIC connections to a host, and send nothing. A newcomer then tries to chat.

With --neighbour, the only stranger is one address in the newcomer's own /24."""
import subprocess, sys, time
import seclib as lib
from seclib import Node, need

FIRST, NETWORKS = ("127.9.0.2", 1) if "--neighbour" in sys.argv else ("127.10.0.1", 40)
SLOW_S = 4


def test(attacker):
    op = lib.swarm()
    invite = op.do("invite").strip()
    op.start("host", "--new-swarm")
    time.sleep(2)
    p = lib.spawn(attacker, FIRST, str(0 if lib.CONTROL else NETWORKS), "120", op.addr, op.seed, log=f"{lib.TMP}/attacker.log")
    opened = p.stdout.readline().strip()
    need(opened and (lib.CONTROL or int(opened) > 100), "the attacker failed: " + open(f"{lib.TMP}/attacker.log").read()[-300:])
    results, shows = [], False
    for i in range(3):
        newcomer, began = Node(f"newcomer{i}", invite, ip="127.9.0.1"), time.time()
        chat = subprocess.run([*newcomer.command, "run", "m", "hello", "--listen", newcomer.addr, "--patience", "20s"],
                              capture_output=True, text=True, stdin=subprocess.DEVNULL)
        took = time.time() - began
        shows |= chat.returncode != 0 or took > SLOW_S
        results.append(f"{'failed' if chat.returncode else 'answered'} after {took:.1f} s")
        if chat.returncode:
            print(chat.stderr[-400:])
    return shows, f"beside {opened} idle connections, the newcomers' chats " + ", ".join(results)


lib.main(test, "stalled-handshakes-shut-out-newcomers")
