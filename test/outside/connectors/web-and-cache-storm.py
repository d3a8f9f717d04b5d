#!/usr/bin/env python3
"""web-and-cache-storm.py SEED SECONDS: long, sampled conversations through three APIs with two models from a web server, beside pulls, imports,
exports and removals, while the cache changes, files rot, and the engine, serve, the host and the web server are killed or paused. Every reply,
whole or stopped, is then compared with that of an undisturbed node that has the full files, and every export with its file."""
import collections, filecmp, glob, threading
from lib import *

WORDS = "and the lord said unto moses behold light water king city people land house of israel came to pass".split()


def ask(node, api, name, messages, seed, stop_after=None):
    """Returns the text, and "whole", "stopped" or an error."""
    sampling = dict(temperature=1.0, seed=seed)
    path, body = {
        "chat": ("/v1/chat/completions", dict(messages=messages, max_tokens=30, **sampling)),
        "responses": ("/v1/responses", dict(input=messages, max_output_tokens=30, **sampling)),
        "ollama": ("/api/chat", dict(messages=messages, options=dict(num_predict=30, **sampling))),
    }[api]
    text = ""
    try:
        with node.open(path, dict(body, model=name, stream=True), timeout=200) as r:
            for n, line in enumerate(r):
                line = line.decode().removeprefix("data: ").strip()
                e = json.loads(line) if line.startswith("{") else {}
                if e.get("error"):
                    return text, f"error {e['error']}"
                text += e.get("delta") or (e["message"]["content"] if "message" in e else "".join(c["delta"].get("content", "") for c in e.get("choices", [])))
                if line == "[DONE]" or e.get("done") or e.get("type") in ("response.completed", "response.incomplete"):
                    return text, "whole"
                if n == stop_after:
                    return text, "stopped"
    except urllib.error.HTTPError as e:
        return text, f"error {e.read().decode()}"
    except Exception as e:
        time.sleep(0.3)
        return text, f"cut {type(e).__name__}"
    return text, "ended early"


def check():
    seed, end = int(sys.argv[1]), time.time() + float(sys.argv[2])
    files = dict(a=shutil.copy(FLEDGLING, f"{TMP}/a.gguf"), b=shutil.copy(model(seed=3), f"{TMP}/b.gguf"))
    address, _ = web_server()
    web = children[-1]
    operator, member = swarm(**{name: f"{address}/{name}.gguf" for name in files})
    node, record, wrong, outcomes = member().serve(), [], [], collections.Counter()
    note = lambda text: outcomes.update([re.sub(r"[0-9a-f]{12,}|\d+(\.\d+)?|" + TMP + r"\S*", "N", text)[:190]])

    def converse(rng):
        while time.time() < end:
            name, messages = rng.choice("aab"), []
            for _ in range(rng.randint(1, 5)):
                messages = messages + [dict(role="user", content=" ".join(rng.choices(WORDS, k=rng.choice([3, 10, 100] if name == "b" else [3, 8]))))]
                request = (rng.choice(["chat", "responses", "ollama"]), name, messages, rng.randrange(1000))
                text, how = ask(node, *request, stop_after=rng.choice([None, None, rng.randrange(20)]))
                record.append((request, text, how))
                note(how)
                if not text:
                    break
                messages = messages + [dict(role="assistant", content=text)]
            time.sleep(rng.random())

    def manage(rng):
        while time.time() < end:
            name, out = rng.choice("ab"), f"{TMP}/out{next(numbers)}.gguf"
            args = rng.choice([["pull", "--all", name], ["rm", name], ["rm", name], ["export", name, out], ["import", name, shutil.copy(files[name], f"{TMP}/own{rng.randrange(3)}.gguf")],
                               ["import", "--copy", name, files[name]], ["config", "cache", rng.choice(["3MB", "5MB", "20MB"])]])
            with lock:
                done = node.do(*args, check=False, timeout=400)
            note(args[0] + ": " + (done.stderr.strip().splitlines() or ["?"])[-1] if done.returncode else args[0] + " ok")
            if args[0] == "export" and done.returncode == 0 and not filecmp.cmp(out, files[name], False):
                wrong.append("an export differs")
            if os.path.exists(out):
                os.remove(out)
            time.sleep(rng.random())

    lock, rng = threading.Lock(), random.Random(seed)
    threads = [threading.Thread(target=f, args=[random.Random(seed * 10 + i)]) for i, f in enumerate([converse] * 3 + [manage])]
    [t.start() for t in threads]
    while time.time() < end:
        time.sleep(rng.uniform(1, 4))
        fault = rng.choice(["engine", "serve", "pause", "pause", "web", "host", "rot", "rot"])
        note("fault " + fault)
        if fault == "engine":
            for pid in "".join(open(p).read() for p in glob.glob(f"/proc/{node.process.pid}/task/*/children")).split():
                with contextlib.suppress(OSError):
                    os.kill(int(pid), signal.SIGKILL)
        elif fault == "serve":
            with lock:
                node.process.kill(), node.process.wait(), node.serve()
        elif fault == "host":
            operator.process.kill(), operator.process.wait(), time.sleep(2), operator.start("host")
        elif fault == "web":
            web.kill(), web.wait(), time.sleep(2)
            children.append(web := subprocess.Popen(web.args))
        elif fault == "pause":
            victim = rng.choice([web, operator.process, node.process])
            victim.send_signal(signal.SIGSTOP), time.sleep(2), victim.send_signal(signal.SIGCONT)
        else:
            for path in glob.glob(f"{node.dir}/chatter/slices/*") + glob.glob(f"{TMP}/own*"):
                with contextlib.suppress(OSError):
                    if rng.random() < 0.1:
                        with open(path, "r+b") as f:
                            f.seek(rng.randrange(os.path.getsize(path) + 1)), f.write(b"rot!")
    [t.join() for t in threads]
    reference = member()
    for name, path in files.items():
        reference.do("import", name, path)
    reference.serve("--offline")
    rng.shuffle(record)
    for (api, name, messages, number), text, how in sorted(record, key=lambda r: r[0][1]):
        if text or how == "whole":
            expected, state = ask(reference, "chat", name, messages, number)
            assert state == "whole", state
            if text != expected if how == "whole" else not expected.startswith(text):
                wrong.append((api, name, how, text, expected))
    for what, count in outcomes.most_common():
        print(count, what)
    return wrong, f"{len(record)} turns, {len(wrong)} wrong {wrong[:3]}"


main(check)
