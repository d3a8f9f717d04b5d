"""Under max-download, a chat beside an export in a small cache downloads at the full cap for ever, and neither ends.

--control leaves out the cap. --seconds N waits that long, and not 100 s.
--disk sets no cache, but exports on a disk that the file nearly fills."""
import filecmp
import re
import subprocess
import sys
import time
import urllib.request
from lib import CONTROL, ENV, KESTREL, Host, Node, generate, main, need, say, tmpfs, wait

SECONDS = int(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 100
DISK = "--disk" in sys.argv


def scenario():
    path = generate("m", 2, 12, 1, "--hot-share", "0.5", "--slice", "1500kB")  # 36 MB
    ask = [" ".join(map(str, range(60))) if DISK else "Hello 0", "--max-tokens", "4"]
    right = subprocess.check_output([KESTREL, "run", "--file", path, *ask], stdin=subprocess.DEVNULL, env=ENV, text=True)
    host = Host(path).host("--new-swarm")
    node = Node("chatter", host.invite)
    if DISK:
        tmpfs(node.dir, "52m")
        node.do("config", "headroom", "5MB")
    else:
        node.do("config", "cache", "5MB")  # The dense weights and three experts.
    if not CONTROL:
        node.do("config", "max-download", "40Mbit")
    node.start("serve", *node.listen)

    def megabytes():
        metrics = urllib.request.urlopen(f"http://{node.ip}:{node.port + 2}/metrics").read().decode()
        return float(re.search(r"\nkestrel_received_bytes_total\S* (\S+)", metrics)[1]) / 1e6

    began = time.time()
    export = node.spawn("export", "m", f"{node.dir}/copy.gguf")
    need(lambda: megabytes() > 2, 30, "the export to begin")
    chat = node.spawn("run", "m", *ask)
    if not wait(lambda: chat.poll() is not None and export.poll() is not None, SECONDS):
        running = " and ".join(name for name, p in (("the chat", chat), ("the export", export)) if p.poll() is None)
        received = megabytes()
        chat.terminate()
        say("the export ended once the chat was stopped:", bool(wait(lambda: export.poll() == 0, 30)))
        return True, f"{running} had not ended after {SECONDS} s, and {received:.0f} MB had come for a model of 36 MB"
    sound = chat.stdout.read() == right and export.returncode == 0 and filecmp.cmp(path, f"{node.dir}/copy.gguf", shallow=False)
    return not sound, f"both ended {'rightly' if sound else 'wrongly'} after {time.time() - began:.0f} s and {megabytes():.0f} MB"


main(scenario)
