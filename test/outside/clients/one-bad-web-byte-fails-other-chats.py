"""A1, A3: one byte of a model on a web server is wrong, and a chat that needs it is retried. Does another chat, which needs only sound slices, work?

The patience is 10 s to keep this short. --control leaves out the chats that need the wrong byte."""
from lib import *


def check():
    site, whole = Site().start(), f"{TMP}/whole.gguf"
    subprocess.run([KESTREL, "generate", whole, "--layers", "1", "--experts", "32", "--top-k", "1", "--hot-share", "0", "--slice", "100kB"], check=True, capture_output=True)
    served, raw = f"{site.root}/m.gguf", open(whole, "rb").read()
    shutil.copy(whole, served)
    _, member = swarm(m=f"{site.https}/m.gguf")
    right = {prompt: full_reply(whole, prompt, 2).stdout for prompt in ("first", "second")}

    def spoils_only_the_first(at):
        with open(served, "wb") as f:
            f.write(raw[:at] + bytes([raw[at] ^ 1]) + raw[at + 1:])
        return [full_reply(served, prompt, 2).stdout == right[prompt] for prompt in right] == [False, True]

    assert any(spoils_only_the_first(at) for at in range(len(raw) - 1000, 300_000, -30_000))
    node = member().serve("--patience", "10s", "--no-idle-fetch")
    for _ in range(0 if CONTROL else 7):
        assert reply(node, prompt="first", tokens=2).returncode
    before = len(site.requests())
    got = reply(node, prompt="second", tokens=2)
    return got.stdout != right["second"], f"the other chat made {len(site.requests()) - before} requests, and gave: {got.stderr.strip().splitlines()[-1][:300] if got.returncode else got.stdout}"


main(check)
