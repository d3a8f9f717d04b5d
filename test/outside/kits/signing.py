"""What the scripts about the operator's commands share."""
import json
import os
import shutil
import urllib.error
import urllib.request
import lib
from lib import Node, generate, last, need

PROMPT, TOKENS = "hello", 8


def small(name, seed):
    """A synthetic model of about 3 MB."""
    return generate(name, 4, 32, seed, "--slice", "20kB", "--dense", "40kB")


def reply_of(path, prompt=PROMPT):
    return Node("reference").do("run", "--file", path, prompt, "--max-tokens", str(TOKENS)).stdout


def using(node, commit):
    """Has a node run an earlier program from now on, or the one under test if commit is None."""
    node.command[node.command.index("--data") - 1] = os.environ[f"KESTREL_{commit.upper()}"] if commit else lib.KESTREL
    return node


def begun_with(commit, make):
    """Returns what make returns while an earlier program stands in for the one under test, so that the folders have its format."""
    under_test = lib.KESTREL
    lib.KESTREL = os.environ[f"KESTREL_{commit.upper()}"] if commit else under_test
    try:
        return make()
    finally:
        lib.KESTREL = under_test


def backup(node, to):
    """Copies what the guide says to back up, except for the models' files."""
    shutil.copytree(f"{node.dir}/operator", f"{to}/operator", dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.tmp"))
    for role in ("tracker", "seed"):
        os.makedirs(f"{to}/{role}", exist_ok=True)
        shutil.copy(f"{node.dir}/{role}/identity.key", f"{to}/{role}")
    return to


def status(node):
    done = node.do("status", "--json", check=False)
    return json.loads(done.stdout) if done.returncode == 0 else {}


def least(node, name, staged=False):
    return next((m["least_copies"] for m in status(node).get("staged" if staged else "models") or [] if m["name"] == name), 0)


def await_copies(node, name, staged=False, seconds=90):
    need(lambda: least(node, name, staged) >= 3, seconds, f"three copies of {name}")


def ask(server, model="m", prompt=PROMPT, seconds=100):
    """Chats through a running serve. Returns the reply, or None, and what the answer says of its version, or the error."""
    body = json.dumps(dict(model=model, messages=[dict(role="user", content=prompt)], max_tokens=TOKENS, temperature=0)).encode()
    request = urllib.request.Request(f"http://{server.ip}:{server.port + 2}/v1/chat/completions", body, {"Content-Type": "application/json"})
    try:
        answer = json.load(urllib.request.urlopen(request, timeout=seconds))
    except urllib.error.HTTPError as e:
        return None, last(e.read().decode())
    return answer["choices"][0]["message"]["content"], answer["kestrel"]


def second_tracker(op):
    tracker = Node("second", op.invite)
    tracker.start("tracker", *tracker.listen)
    op.do("trackers", "--add", f"{tracker.id}@{tracker.ip}:{tracker.port}")
    need(lambda: tracker.catalogue("tracker") == op.catalogue("operator"), 30, "the second tracker to get the catalogue")
    return tracker


def await_behind(op):
    need(lambda: any("behind" in p for p in op.problems()), 60, "the server to hear from the swarm")
