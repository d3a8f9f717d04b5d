"""A model of 260,000 slices has had 32 versions, whose files are still there. It is replaced once more. In the control it has had one."""
import concurrent.futures
import json
import time
import urllib.error
import urllib.request

from lib import CONTROL, ROOT, Swarm, generate, main, tmpfs, wait

VERSIONS = 1 if CONTROL else 32
LIMIT_MB = 2.5 * 1024  # A seed's limit in threats.md, with its garbage.


def cpu_s(node):
    fields = open(f"/proc/{node.process.pid}/stat").read().split()
    return (int(fields[13]) + int(fields[14])) / 100


def is_idle(node):
    before = cpu_s(node)
    time.sleep(2)
    return cpu_s(node) - before < 0.1


def chat(node, prompt):
    body = dict(model="m", max_tokens=1, messages=[dict(role="user", content=prompt)])
    request = urllib.request.Request(f"http://{node.ip}:{node.port + 2}/v1/chat/completions", json.dumps(body).encode(), {"Content-Type": "application/json"})
    try:
        urllib.request.urlopen(request, timeout=200).read()
    except urllib.error.HTTPError as e:
        return json.load(e)["error"]["message"][:110]


def scenario():
    tmpfs(ROOT, "6g")
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        files = list(pool.map(lambda i: generate(f"v{i}", 256, 1016, i + 1, "--slice", "256B", "--dense", "40kB", "--top-k", "1"), range(VERSIONS + 1)))
    swarm = Swarm(m=files[0])
    for file in files[1:-1]:
        swarm.publish("m", file)
    seed = swarm.start().seed
    chatter = swarm.member("chatter", ip="127.0.9.1")
    chatter.start("serve", *chatter.listen, "--headroom", "10MB")
    chat(chatter, "before")
    wait(lambda: is_idle(seed), 90)
    before = cpu_s(seed)
    swarm.publish("m", files[-1])
    time.sleep(3)
    began = time.time()
    error = chat(chatter, "after")
    waited, peak, spent = time.time() - began, seed.megabytes("VmHWM"), cpu_s(seed) - before
    held_up = waited > 15 and spent > 15  # The seed's own time rules out a busy machine.
    return error or held_up or peak > LIMIT_MB, (f"the seed reached {peak:.0f} MB; after the replacement it spent {spent:.0f} s of CPU "
                                                 f"while a chat waited {waited:.0f} s, and {'failed: ' + error if error else 'was answered'}")


main(scenario)
