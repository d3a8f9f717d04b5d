"""What the scripts about another user's chats share."""
from lib import *


def generate(seed):
    Node().do("generate", f"{TMP}/{seed}.gguf", "--layers", "2", "--experts", "8", "--slice", "200kB", "--dense", "40kB", "--hot-share", "0.1", "--seed", str(seed))
    return f"{TMP}/{seed}.gguf"


def chat_as_nobody(node, name):
    body = json.dumps(dict(model=name, max_tokens=100, messages=[dict(role="user", content="hi")]))
    status = subprocess.run(["curl", "-s", node.url + "/v1/chat/completions", "-d", body, "-w", " %{http_code}"], user=65534, capture_output=True, text=True).stdout[-3:]
    assert status in ("200", "503"), status


def works_offline(node, name):
    return node.do("export", name, f"{TMP}/exported.gguf", "--offline", check=False).returncode == 0
