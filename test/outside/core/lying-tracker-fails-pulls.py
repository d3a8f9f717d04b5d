#!/usr/bin/env python3
"""One lying tracker beside an honest one may cost time, but must not fail a pull, or with --export an export, by naming false holders. Needs root and Go."""
import sys, time
import lib


def script(world, control):
    # A model's id decides which tracker is asked about it, so two are published: one for each tracker.
    host, member = lib.small_swarm(world)
    chosen = {}
    for seed in range(1, 20):
        path = lib.synthetic(world, f"m{seed}", f"--layers 1 --experts 4 --top-k 1 --seed {seed}")
        manifest = lib.json.loads(host.do("publish", path, "--name", f"m{seed}", "--no-profile", "--json", check=True).stdout)["manifest"]
        chosen.setdefault(int(manifest[:16], 16) % 2, f"m{seed}")
        if len(chosen) == 2:
            break
    liar = lib.add_tracker(world, host, "liar", liar=True)
    invite, results = host.do("invite", check=True).stdout.strip(), {}
    time.sleep(3)
    liar.tell(*["false-holders"] * (not control))
    time.sleep(8)

    def attempt(node, name):
        began = time.time()
        done = node.do(*(["export", name, f"{node.dir}/out.gguf"] if "--export" in sys.argv else ["pull", "--all", name]))
        results[name] = done.returncode, f"{name}: exit {done.returncode} after {time.time() - began:.0f} s {done.stderr.strip()[-160:] if done.returncode else ''}"
    threads = []
    for name in chosen.values():
        node = member("c" + name)
        node.invite = invite
        node.start("serve")
        time.sleep(2)
        threads.append(lib.threading.Thread(target=attempt, args=(node, name)))
        threads[-1].start()
    for t in threads:
        t.join()
    return any(code for code, _ in results.values()), "; ".join(line for _, line in results.values())


lib.main(script)
