#!/usr/bin/env python3
"""C4: stopping a pull or a first chat loses no chunk that had arrived. If the model is published from a web server, Ctrl-C loses all that has
come of each unfinished slice. The control publishes the same file from the seed. With --chat, a chat is stopped."""
from lib import *


def check():
    file = generate("m", layers=2, experts=8, slice="20MB", dense="20MB")
    address, _ = web_server()
    _, member = swarm(m=file if CONTROL else f"{address}/m.gguf")
    node = member()
    node.do("list")
    command = ["run", "m", "Hello"] if "--chat" in sys.argv else ["pull", "--all", "m"]
    process = subprocess.Popen(node.command + command + ["--max-download", "20Mbit"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    children.append(process)
    time.sleep(14)
    assert process.poll() is None, "the download ended by itself"
    process.send_signal(signal.SIGINT)
    process.wait(30)
    received = json.load(open(f"{node.dir}/traffic.json"))["received_bytes"]
    kept = sum(os.stat(f"{folder}/{name}").st_blocks * 512 for folder, _, names in os.walk(f"{node.dir}/chatter/slices") for name in names)
    assert received > 10e6, "too little has arrived"
    return kept < 0.85 * received, f"{received / 1e6:.1f} MB had arrived, and {kept / 1e6:.1f} MB are on the disk"


main(check)
