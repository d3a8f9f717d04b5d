"""B12: a web server that sends only wrong bytes keeps a chat waiting far beyond --patience, and the longer the lower the owner's cap is.

Slices have 4 MB, the cap is 2 Mbit/s and the patience 6 s. --control makes the server answer 404 instead."""
from lib import *


def check():
    site = Site().start()
    path = f"{site.root}/m.gguf"
    subprocess.run([KESTREL, "generate", "--layers", "1", "--experts", "2", "--slice", "4MB", "--dense", "4MB", path], check=True, capture_output=True)
    _, member = swarm(m=f"{site.http}/m.gguf")
    size = os.path.getsize(path)
    os.remove(path)
    if not CONTROL:
        with open(path, "wb") as f:
            f.write(bytes(size))
    began = time.time()
    done = reply(member(), "m", "--patience", "6s", "--max-download", "2Mbit")
    took = time.time() - began
    assert "no reachable holder" in done.stderr, done.stderr
    return took > 15, f"with a patience of 6 s the chat failed after {took:.0f} s: {done.stderr.strip().splitlines()[-1][:200]}"


main(check)
