"""What the scripts about publishers, successors and batches of invites share."""
import base64
import functools
import glob
import json
import os
import re
import shutil
import subprocess
import lib
from lib import ROOT, Node, SetUp, generate, last, need, say, wait  # noqa: F401


@functools.cache
def small(name, seed):
    """A synthetic model of about 3 MB."""
    return generate(name, 4, 32, seed, "--slice", "20kB", "--dense", "40kB")


@functools.cache
def tiny(name, seed):
    """A synthetic model of a few slices."""
    return generate(name, 1, 8, seed, "--slice", "20kB", "--dense", "40kB")


class Member(Node):
    """A machine that has run `kestrel join`."""

    def __init__(self, name, invite, **how):
        super().__init__(name, **how)
        self.do("join", invite, *self.listen)

    def publish(self, path, name, *flags, check=True):
        return self.do("publish", path, "--name", name, "--no-profile", *flags, check=check)

    def host(self, *flags):
        """Runs `host` beside this machine's donor, after a takeover. Returns that process's node."""
        self.server.command = self.command
        return self.server.start("host", *self.server.listen, *flags)

    def take_over(self, *flags, check=True):
        self.server = Node(self.name + "-server")
        return self.do("successor", "--take-over", f"{self.server.ip}:{self.server.port}", *flags, check=check)


class Operator(Node):
    """An operator whose tracker and seed are one process."""

    def __init__(self, name="host", **how):
        super().__init__(name, **how)
        self.invite = self.do("init", f"{self.ip}:{self.port}").stdout.strip()

    publish = Member.publish

    def host(self, *flags):
        return self.start("host", *self.listen, *flags)

    def out(self, *args):
        return self.do(*args).stdout.strip()

    def backup(self, name="backup"):
        """Copies what the guide says to back up, except for the models' files."""
        to = f"{ROOT}/{name}"
        shutil.copytree(f"{self.dir}/operator", f"{to}/operator", ignore=shutil.ignore_patterns("*.tmp"))
        for role in ("tracker", "seed"):
            os.makedirs(f"{to}/{role}")
            shutil.copy(f"{self.dir}/{role}/identity.key", f"{to}/{role}")
        return to

    def restore(self, backup):
        shutil.rmtree(self.dir)
        shutil.copytree(backup, self.dir)

    def snapshot(self):
        """While `host` is stopped. The files stay as they are, times too, and the server goes on in a copy."""
        os.rename(self.dir, f"{self.dir}-snapshot")
        shutil.copytree(f"{self.dir}-snapshot", self.dir)

    def roll_back(self):
        shutil.rmtree(self.dir)
        os.rename(f"{self.dir}-snapshot", self.dir)


def listed(node, role):
    """The released versions, by name, in one of a machine's catalogues."""
    return {m["name"]: m["manifest"][:12] for m in (node.catalogue(role) or {}).get("models") or []}


def status(node):
    done = node.do("status", "--json", check=False)
    return json.loads(done.stdout) if done.returncode == 0 else {}


def least(node, name):
    return next((m["least_copies"] for m in status(node).get("models") or [] if m["name"] == name), 0)


def await_copies(node, name, seconds=90):
    need(lambda: least(node, name) >= 3, seconds, f"three copies of {name}")


def heard(signer, donors):
    return all(d.catalogue("donor") == signer.catalogue("operator") for d in donors)


def await_heard(signer, donors, seconds=60):
    need(lambda: heard(signer, donors), seconds, "the donors to get the catalogue")


def swarm(donors=3, enrolled=False, disk="100MB"):
    """Returns a running operator with the model m, and donors that have its catalogue."""
    op = Operator()
    op.publish(small("m", 1), "m")
    op.host("--new-swarm")
    nodes = [Member(f"donor{i}", op.out("enrol", f"donor{i}") if enrolled else op.invite).donate(disk) for i in range(donors)]
    await_heard(op, nodes)
    return op, nodes


def publisher(op, names="al*", name="alice"):
    """Returns a publisher whose donor is running."""
    invite = op.out("invite", name, "--publishes", names)
    member = Member(name, invite).donate("100MB")
    member.invite = invite
    await_heard(op, [member])
    return member


def appoint(op, member, donors):
    op.do("successor", member.do("successor").stdout.strip())
    await_heard(op, donors)


def reply(name, invite, model="m", patience="15s"):
    """Has a new machine chat. Returns its reply or None, and the last line of its errors."""
    member = Node(name, invite)
    done = member.chat(model, "--patience", patience)
    shutil.rmtree(member.dir)
    return (done.stdout.strip() if done.returncode == 0 else None), last(done.stderr)


def told(done):
    return f"exit {done.returncode}: {last(done.stderr or done.stdout)}"


def using(node, commit):
    """Has a node run an earlier program from now on, or the one under test if commit is None."""
    node.command[0] = os.environ[f"KESTREL_{commit.upper()}"] if commit else lib.KESTREL
    return node


def submitter():
    """Builds submit.go.txt against the checkout, which it leaves as it is. Returns a function of an invite and some requests."""
    source, program = os.environ["KESTREL_SRC"], f"{ROOT}/submit"
    with open(f"{ROOT}/overlay.json", "w") as f:
        json.dump({"Replace": {f"{source}/cmd/submit/main.go": f"{os.path.dirname(os.path.abspath(__file__))}/submit.go.txt"}}, f)
    subprocess.run(["go", "build", "-overlay", f.name, "-o", program, "./cmd/submit"], cwd=source, check=True, env={**os.environ, "CGO_ENABLED": "0"})

    def submit(invite, *requests):
        text = "\n".join(json.dumps(r) for r in requests)
        return subprocess.run([program, invite], input=text, capture_output=True, text=True, check=True, env=lib.ENV).stdout.splitlines()
    return submit


def manifest_of(member, name):
    """Returns the layout and the slices' hashes of a model, as any donor has them."""
    wanted = next(m["manifest"] for m in member.catalogue("donor")["models"] if m["name"] == name)
    path = need(lambda: glob.glob(f"{member.dir}/donor/**/{wanted}.manifest", recursive=True), 30, "the manifest")[0]
    _, layout, hashes = open(path, "rb").read().split(b"\n", 2)
    return json.loads(layout), hashes


def staging(name, layout, hashes, **entry):
    raw = b"kestrel manifest 1\n" + json.dumps({**layout, "name": name}).encode() + b"\n" + hashes
    return dict(action="stage", entry=dict(name=name, **entry), manifest=base64.b64encode(raw).decode())


def releasing(name):
    return dict(action="release", entry=dict(name=name))


def steal(op, name="thief"):
    """Returns a thief who has a copy of operator/, without the root key."""
    thief = Member.__new__(Member)
    Node.__init__(thief, name)
    shutil.copytree(f"{op.dir}/operator", f"{thief.dir}/operator", ignore=shutil.ignore_patterns("root.pem", "*.tmp"))
    return thief


def enrol_list(op, names):
    """Returns the invites, by name."""
    with open(f"{ROOT}/donors.txt", "w") as f:
        f.write("\n".join(names))
    return dict(zip(names, re.findall(r"kestrel\d[\w-]{40,}", op.do("enrol", "--from", f.name).stdout), strict=False))


TRAINED = os.path.expanduser("~/.cache/kestrel-tests/trained")
SEER, PROJECTOR = f"{TRAINED}/seer.gguf", f"{TRAINED}/mmproj-seer.gguf"
if "KESTREL_LLAMA_DIR" in os.environ:
    lib.ENV["KESTREL_LLAMA_DIR"] = os.environ["KESTREL_LLAMA_DIR"]


def variant(path, name):
    """A copy of a GGUF file with one other weight."""
    data = bytearray(open(path, "rb").read())
    data[-200] ^= sum(name.encode()) % 7 + 1
    with open(f"{ROOT}/{name}.gguf", "wb") as f:
        f.write(data)
    return f.name


def await_server_heard(op, donors):
    need(lambda: op.catalogue("tracker") == donors[0].catalogue("donor"), 60, "the server to hear from the swarm")


def earlier_swarm(commit, donors=2):
    """Like swarm, with an earlier program."""
    now, lib.KESTREL = lib.KESTREL, os.environ[f"KESTREL_{commit.upper()}"]
    try:
        return swarm(donors)
    finally:
        lib.KESTREL = now


def run(node, *args):
    done = node.do(*args, check=False)
    say(node.name, *[a[:40] for a in args], "->", done.returncode, (done.stdout + done.stderr).strip()[:900])
    return done


import urllib.request  # noqa: E402
import urllib.error  # noqa: E402
def serve(node, *flags):
    return node.start("serve", *node.listen, *flags)


def ask(node, model="m", prompt="hello", timeout=100):
    """Asks a running `serve`. Returns what the answer says of its version, or its error."""
    body = json.dumps(dict(model=model, messages=[dict(role="user", content=prompt)], max_tokens=4, temperature=0)).encode()
    request = urllib.request.Request(f"http://{node.ip}:{node.port + 2}/v1/chat/completions", body, {"Content-Type": "application/json"})
    try:
        said = json.load(urllib.request.urlopen(request, timeout=timeout))["kestrel"]
        return dict(version=said["version"].rpartition("@")[2][:12], confirmed=said.get("confirmed"), retired=said.get("retired"))
    except urllib.error.HTTPError as e:
        return dict(error=e.read().decode()[:300])
    except OSError as e:
        return dict(error=repr(e))




def take_over_without(change, missed):
    """An enrolled successor takes over with --force. If missed, it was away for the operator's last change, which two donors then bring.
    Returns the successor, and the invite that it hands out."""
    op, (heir, *others) = swarm(3, enrolled=True)
    appoint(op, heir, [heir] + others)
    if missed:
        heir.stop()
    op.do(*change)
    await_heard(op, others if missed else others + [heir])
    for node in [op, heir] + others:
        node.stop()
    invite = heir.take_over("--force").stdout.strip()
    heir.host()
    heir.publish(small("m", 1), "m")
    for donor in others:
        donor.do("join", invite, *donor.listen, check=False)
        donor.donate("100MB")
    if missed:
        need(lambda: any("behind" in p for p in heir.server.problems()), 60, "the successor's server to hear of the change")
    return heir, invite


def cut(*sides):
    """Drops all packets between two sides, each a list of nodes that have addresses of their own. Their local APIs stay in reach."""
    one, other = (", ".join(node.ip for node in side) for side in sides)
    apis = ", ".join(str(node.port + 2) for side in sides for node in side)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip cut {{ chain in {{ type filter hook input priority 0
        tcp dport {{ {apis} }} accept; tcp sport {{ {apis} }} accept
        ip saddr {{ {one} }} ip daddr {{ {other} }} drop; ip saddr {{ {other} }} ip daddr {{ {one} }} drop
    }}; }}""")


def heal():
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
