#!/usr/bin/env python3
"""A tracker's name gives one of the server's two addresses, a dead one or none, and changes every few seconds. Chats must stay right and confirmed, and the copies counted."""
from lib import *
import random


def test():
    hosts = path("hosts")
    point = lambda ip: open(hosts, "w").write(f"127.0.0.1 localhost\n{ip} swarm.example.org\n" if ip else "127.0.0.1 localhost\n")
    point(OLD_IP)
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    Move.host = lambda self, m, *flags: self.launch(m, f":{self.port}", "host", *flags)
    move, rng = Move("swarm.example.org"), random.Random(1)
    end, short, odd, n = time.time() + 170, [], [], 0
    while time.time() < end:
        if n % 7 == 0 and not CONTROL:
            point(rng.choice([OLD_IP, NEW_IP, OLD_IP, NEW_IP, "192.0.2.9", None]))
        n += 1
        done = move.old.attempt("status", "--json")
        least = json.loads(done.stdout)["models"][0]["least_copies"] if done.returncode == 0 else last(done.stderr)
        if least != 3:
            short.append((n, least))
        got = api_chat(move.user, "m")
        if got.get("kestrel") != {"version": move.first, "confirmed": True}:
            odd.append((n, got.get("kestrel") or got))
        time.sleep(1)
    return short or odd, f"{n} rounds; short of copies: {short[:20]}; odd chats: {odd[:5]}"


enter_namespace()
main(test)
