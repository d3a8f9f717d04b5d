#!/usr/bin/env python3
"""client-storm.py SEED SECONDS [--private]: conversations through four APIs, with stops, trims and changed system messages, while the model is
replaced and serve and host are killed and paused. The record is then judged: each reply is the full file's, and keeps its conversation's version."""
import threading, collections, http.client
from lib import *


def ask(node, api, name, messages, stop_after):
    """Returns the text, the version, and "whole", "stopped" or an error."""
    body = dict(model=name, messages=messages, stream=True, temperature=0, max_tokens=24)
    path = {"chat": "/v1/chat/completions", "anthropic": "/v1/messages", "responses": "/v1/responses", "ollama": "/api/chat"}[api]
    if api == "anthropic":
        body.update(system=messages[0]["content"], messages=messages[1:])
    if api == "responses":
        body["input"] = body.pop("messages")
    if api == "ollama":
        body["options"] = dict(temperature=body.pop("temperature"), num_predict=float(body.pop("max_tokens")))
    text, version, pieces = "", None, 0
    try:
        with node.open(path, body) as r:
            version = r.headers["Kestrel-Version"]
            for line in r:
                line = line.decode().removeprefix("data: ").strip()
                if line == "[DONE]":
                    return text, version, "whole"
                if not line.startswith("{"):
                    continue
                e = json.loads(line)
                if e.get("error"):
                    return text, version, f"error {e['error']}"
                version = (e.get("kestrel") or e.get("response", {}).get("kestrel") or {}).get("version", version)
                more = {"chat": lambda: (e["choices"] or [{}])[0].get("delta", {}).get("content"), "anthropic": lambda: e.get("delta", {}).get("text"),
                        "responses": lambda: e.get("delta"), "ollama": lambda: e["message"]["content"]}[api]() or ""
                text, pieces = text + more, pieces + bool(more)
                if e.get("done") or e.get("type") in ("message_stop", "response.completed", "response.incomplete"):
                    return text, version, "whole"
                if pieces >= stop_after:
                    return text, version, "stopped"
        return text, version, "cut"
    except urllib.error.HTTPError as e:
        return "", None, f"{e.code} {e.read().decode()[:200]}"
    except (OSError, http.client.HTTPException, ValueError):
        return text, version, "cut"


def check():
    seed, end = int(sys.argv[1]), time.time() + float(sys.argv[2])
    rng, files, record = random.Random(seed), [], []

    def generate():
        files.append(f"{TMP}/s{len(files)}.gguf")
        subprocess.run([KESTREL, "generate", files[-1], "--seed", str(len(files)), "--layers", "2", "--experts", "8", "--slice", "20kB"], check=True, capture_output=True)
        return files[-1]

    operator, member = swarm(m=generate())
    flags = ["--token-time", "8ms", "--patience", "15s"] + ["--private"] * ("--private" in sys.argv)
    node = member().serve(*flags)

    def user(n):
        r = random.Random(seed * 100 + n)
        while time.time() < end:
            api, history, began, key = r.choice(["chat", "anthropic", "responses", "ollama"]), [], None, r.random()
            for turn in range(r.randint(2, 25)):
                if r.random() < 0.2:
                    history = history[-2 * r.randint(1, 3):]
                messages = [dict(role="system", content=f"It is {r.randrange(2)}."), *history, dict(role="user", content=r.choice(["Go on.", "Why?", f"Tell me {r.random()}"]) if history else f"Begin {key}")]
                text, version, how = ask(node, api, "m", messages, r.choice([1, 2, 6, 99, 99, 99]))
                record.append(dict(api=api, messages=messages, text=text, version=version, how=how, began=began))
                if text:
                    began, history = began or version, messages[1:] + [dict(role="assistant", content=text)]
                time.sleep(r.random())
                if time.time() > end:
                    break

    users = [threading.Thread(target=user, args=(n,)) for n in range(6)]
    [u.start() for u in users]
    faults = collections.Counter()
    while time.time() < end:
        time.sleep(rng.uniform(2, 6))
        faults[fault := rng.choice("replace replace kill stop pause killhost rot".split())] += 1
        if fault == "replace":
            operator.do("publish", generate(), "--name", "m")
        elif fault in ("kill", "stop"):
            node.process.kill() if fault == "kill" else node.process.terminate()
            node.process.wait(), node.serve(*flags)
        elif fault == "pause":
            victim = rng.choice([node, operator]).process
            victim.send_signal(signal.SIGSTOP), time.sleep(3), victim.send_signal(signal.SIGCONT)
        elif fault == "killhost":
            operator.process.kill(), operator.process.wait(), time.sleep(2), operator.start("host")
        else:
            folder = f"{node.dir}/chatter/slices"
            with contextlib.suppress(OSError, ValueError), open(f"{folder}/" + max((f for f in os.listdir(folder) if "-" in f), key=lambda f: os.stat(f"{folder}/{f}").st_mtime), "r+b") as f:
                f.write(b"rot")
    [u.join() for u in users]
    # A second swarm has each file under a name of its own, and gives the replies to compare with. It is itself compared with run --file.
    _, other = swarm(**{f"v{i}": f for i, f in enumerate(files)})
    reference, names, bad = other().serve(), {}, []
    for i, f in enumerate(files):
        assert reference.chat(f"v{i}", "x", max_tokens=9)[1]["choices"][0]["message"]["content"] == reference.do("run", "--file", f, "x", "--max-tokens", "9").stdout
    for e in sorted(record, key=lambda e: e["how"] != "whole"):
        if not e["text"]:
            continue
        agrees = lambda name: (want := ask(reference, "chat", name, e["messages"], 99)[0]) == e["text"] or (e["how"] != "whole" and want.startswith(e["text"]))
        if e["version"] not in names and (found := next((f"v{i}" for i in range(len(files)) if agrees(f"v{i}")), None)):
            names[e["version"]] = found
        if e["version"] not in names or not agrees(names[e["version"]]):
            bad.append(("another text", e))
        if e["began"] not in (None, e["version"]):
            bad.append(("another version", e))
    for b in bad[:4]:
        print(b)
    print(dict(faults), collections.Counter(re.sub(r"[0-9a-f]{8,}|\d+ ", "", e["how"])[:130] for e in record))
    return bool(bad), f"{len(record)} requests, {len(names)} versions, {len(bad)} broken promises"


main(check)
