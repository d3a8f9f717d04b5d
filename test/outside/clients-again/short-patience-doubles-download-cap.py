"""H1: when one chunk takes a third of --patience at the cap's rate, a node downloads at twice its max-download.

The cap is 2 Mbit/s, the patience 3 s, and the source a seed. --control leaves the patience at its default."""
from lib import *


def check():
    path = f"{TMP}/m.gguf"
    subprocess.run([KESTREL, "generate", "--layers", "1", "--experts", "8", "--top-k", "8", "--slice", "1MB", "--dense", "1MB", path], check=True, capture_output=True)
    _, member = swarm(m=path)
    began = time.time()
    member().do("run", "m", "Hello", "--max-tokens", "1", "--max-download", "2Mbit", *["--patience", "3s"] * (not CONTROL))
    rate = os.path.getsize(path) * 8 / (time.time() - began) / 1e6
    return rate > 2.6, f"under a cap of 2 Mbit/s, 9 MB came at {rate:.1f} Mbit/s"


main(check)
