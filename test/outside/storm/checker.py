#!/usr/bin/env python3
"""checker.py RECORD... [--doctor] [--all]: judges records of storm.py by the promises. Exits 1 if any is broken.

--doctor instead falsifies the first record in many ways, one at a time, and exits 1 unless each is caught. --all prints every breach, and --excuses every excuse.
A breach is named PROMISE: KIND, so that different causes are counted apart."""
import bisect, collections, copy, json, re, sys
import lib

INF = float("inf")
TRACKERS = ("host", "t2")
HARMLESS = ("udp", "loss", "move")  # Ways of cutting that leave a path, and so excuse nothing.
# Whether each kind of fault parts a node from the others. A record with any other kind is refused, since a guess would excuse or blame wrongly.
PARTS = dict(restart=True, freeze=True, cut=True, pause=True, leave=True, rot=False, engine=False, full=False, hang=False)
LOOK = 2.5  # How stale a look at a disk can be, in seconds.
PROOF = 30  # How long an anchor's proof can justify a deletion.
HEAR = 13  # How long a node that can reach a tracker may take to be in touch again (E5), or to notice that it is not.


def key(version, messages, tokens):
    return json.dumps([version, messages, tokens])


def references_wanted(record):
    versions, wanted = [e["version"] for e in record if e["kind"] == "version"], set()
    for e in record:
        if e["kind"] == "turn" and (version := lib.parse(e["api"], e["stream"], e)["version"]) in versions:
            wanted.add(key(version, e["messages"], e["tokens"]))
        elif e["kind"] == "command" and e["args"][0] == "run" and (e["out"] or e["code"] == 0):
            wanted |= {key(v, [lib.user(e["args"][2])], int(e["args"][4])) for v in versions if v.startswith(e["args"][1].split("@")[0] + "@")}
    return wanted


def gaps(spans, a, b):
    """The parts of a..b that no span covers."""
    for x, y in sorted(spans):
        if x > a and a < b:
            yield a, min(x, b)
        a = max(a, y)
    if a < b:
        yield a, b


class Judge:
    def __init__(self, record):
        self.of = collections.defaultdict(list)
        for e in record:
            self.of[e["kind"]].append(e)
        self.checks, self.breaches, self.notes = collections.Counter(), collections.defaultdict(list), collections.Counter()
        self.zero, self.ending = self.of["begin"][0]["t"], self.of["ending"][0]["t"]
        self.versions = {e["version"]: e for e in self.of["version"]}
        self.size = {s[0]: s[1] for e in self.of["version"] for s in e["slices"]}
        self.slices = {v: {s[0] for s in e["slices"]} for v, e in self.versions.items()}
        self.nodes = {e["node"]: e for e in self.of["node"]}
        self.donors = [n for n, e in self.nodes.items() if "disk" in e["settings"]]
        self.reference = {e["key"]: e for e in self.of["reference"]}
        self.logits = collections.defaultdict(list)
        for e in self.of["log"]:
            for t, h in e["logits"]:
                self.logits[e["node"], h].append(t)
        self.faults = collections.defaultdict(list)
        for e in record:
            if e["kind"] == "fault":
                self.faults[e["node"]].append(dict(e, end=INF, parts=PARTS[e["what"]] and e.get("way") not in HARMLESS))
            elif e["kind"] == "shut out":
                self.faults[e["node"]][-1]["shut"] = e
            elif e["kind"] == "let in":
                self.faults[e["node"]][-1]["lifted"] = e["catalog"]
            elif e["kind"] == "mended":
                self.faults[e["node"]][-1]["end"] = e["t"]
        self.held = collections.defaultdict(lambda: collections.defaultdict(list))
        self.looked = {(e["node"], e["role"], e["t"]): e["since"] for e in self.of["disk"] if "since" in e}
        for e in self.of["disk"]:
            store = self.held[e["node"], e["role"]]
            for h in e["came"]:
                store[h].append([e["t"], INF])
            for h in e["went"]:
                store[h][-1][1] = e["t"]
        self.changes = self.of["operator"]
        self.heard = {t: [(e["t"], float(m[2])) for e in self.of["health"] if e["node"] == t for m in e["metrics"] if m[0] == "catalog_version" and "tracker" in m[1]] for t in TRACKERS}
        self.trust = (self.of["trust"] or [dict(trust="enrolled")])[0]["trust"]
        self.commands = collections.defaultdict(list)
        for e in self.of["command"]:
            self.commands[e["node"], e["args"][0]].append(e)
        for e in self.of["turn"]:
            e["seen"] = lib.parse(e["api"], e["stream"], e)

    def check(self, promise, holds, kind="", e=None, detail=""):
        self.checks[promise] += 1
        if not holds:
            e = e or {}
            self.breaches[promise, kind].append(f"{e.get('node', '')} {e.get('began', e.get('t', 0)) - self.zero:.1f}..{e.get('t', 0) - self.zero:.1f} s: {detail}")
        return holds

    # What was the case

    def hit(self, node, a, b, *kinds):
        return [f for f in self.faults[node] if f["t"] <= b and f["end"] >= a and (not kinds or f["what"] in kinds)]

    def apart(self, x, y):
        """When a fault lay between two nodes."""
        spares = lambda f, other: not f["parts"] or f.get("way") == "host" and other != "host" or f.get("way") == "trackers" and other not in TRACKERS
        return [(f["t"], f["end"]) for n, other in ((x, y), (y, x)) for f in self.faults[n] if not spares(f, other)] + self.still_banned(x, y)

    def still_banned(self, node, tracker):
        """When a tracker was seen to go by a ban that the operator had lifted."""
        return [(t - 2, t + 10) for f in self.faults[node] if "lifted" in f for t, version in self.heard.get(tracker, ()) if t > f["end"] - 10 and self.bans(f, version)]

    def bans(self, f, version):
        """Whether a version of the catalogue has the ban or revocation of a fault."""
        return f["shut"]["catalog"] <= version < f.get("lifted", INF)

    def surely(self, f, tracker):
        """When a fault surely kept its node from a tracker. A disk is hurt 2 s into its fault, and a ban holds only at a tracker that has it."""
        if f.get("way") != "ban":
            return [(f["t"] + 5 * bool(f.get("hurt")), f["end"])]
        a, b = f["shut"]["began"], f["shut"]["t"]
        if tracker in self.heard:
            seen = self.heard[tracker]
            return list(gaps([(before, after) for (before, _), (_, version), (after, _) in zip([(0, 0)] + seen, seen, seen[1:] + [(INF, 0)]) if not self.bans(f, version)], a, b))
        # The third tracker has no metrics. It has the ban if the command said so, or once it has had time with the host.
        return [(a if f["shut"]["announced"] else next((p + HEAR for p, q in gaps(self.apart(tracker, "host"), a, b) if q - p >= HEAR), b), b)]

    def linked(self, x, y, a, b):
        """The longest time in a..b for which no fault lay between two nodes."""
        return max((q - p for p, q in gaps(self.apart(x, y), a, b)), default=0)

    def in_touch(self, node, a, b):
        return any(self.linked(node, t, a, b) >= b - a - 1e-3 for t in TRACKERS)

    def listings(self, a, b):
        """The interim catalogues that were signed in a..b, and then each one that the operator's folder may have had in that time."""
        return [c for c in self.of["interim"] if c["began"] <= b and c["t"] >= a] + [c for c, after in zip(self.changes, self.changes[1:] + [dict(t=INF)]) if c["began"] <= b and after["t"] >= a]

    def may_know(self, node, a, b):
        """The catalogues that a node may be going by in a..b: those since it last had HEAR seconds with the host, on its present disk."""
        wiped = max([e["t"] for e in self.of["tamper"] if e["node"] == node and e["t"] <= b], default=0)
        ends = [q for p, q in gaps(self.apart(node, "host"), max(wiped, self.zero - 60), a) if q - p >= HEAR]
        return self.listings(max(ends) - 3 if ends else 0, b)

    def earliest(self, node, role, t):
        """When a change that was noted at t may have happened. On a busy machine, the look before it can be older than LOOK."""
        return min(t - LOOK, self.looked.get((node, role, t), INF))

    def has(self, node, role, h, a, b):
        """Whether a store had a slice at any time in a..b."""
        return any(self.earliest(node, role, x) <= b and y >= a for x, y in self.held[node, role].get(h, ()))

    def kept(self, node, role, h, a, b):
        return any(x <= a and self.earliest(node, role, y) >= b for x, y in self.held[node, role].get(h, ()))

    def cap(self, node, name, a, b, pick):
        """The largest or the smallest cap that a store had in a..b."""
        usual = self.nodes[node]["settings"].get(name)
        steps = [(0, int(usual[:-2]) * 10**6 if usual else INF)] + [(e["t"], e["bytes"]) for e in self.of["cap"] if e["node"] == node and e["key"] == name]
        done = lambda t: next((c["t"] for c in self.commands[node, "config"] if c["t"] >= t), INF)
        return pick(size for (t, size), (after, _) in zip(steps, steps[1:] + [(INF, 0)]) if t <= b and done(after) >= a)

    def starved(self, a, b):
        """Whether the host of this virtual machine took over half of its CPU. No time can be judged then."""
        if slow := any(e["stolen"] > 0.5 for e in self.of["machine"] if a <= e["t"] <= b + 6):
            self.notes["times not judged, since the machine was starved"] += 1
        return slow

    def on_seed(self, h, a, b):
        """Whether the file of some version with a slice was where the seed looks for it, at any time in a..b."""
        for version in (v for v in self.versions if h in self.slices[v]):
            steps = [e for e in self.of["file"] if e["version"] == version]
            if any(e["there"] and e["t"] <= b and after["t"] >= a for e, after in zip(steps, steps[1:] + [dict(t=INF)])):
                return True
        return False

    def always_on_seed(self, h, a, b):
        return self.on_seed(h, a, a) and self.on_seed(h, b, b)

    def seed_proved(self, node, h, t):
        """Whether a seed can have given the proof for a deletion that was noted at t. A thief's seed is one for those who have his catalogue."""
        a = self.earliest(node, "donor", t) - PROOF
        thiefs = any(c["by"] == "thief" and any(h in self.slices[v] for v in [*c["listed"].values(), *c.get("staged", {}).values()]) for c in self.may_know(node, a, t))
        return thiefs or self.on_seed(h, a, t) and self.linked("nobody" if self.hit(node, a, t, "leave") else node, "host", a, t) > 0

    def tampered(self, node, t):
        return any(f.get("disk", "same") != "same" or f.get("hurt") for f in self.hit(node, t - LOOK, t))

    def lied(self, a, b):
        """Whether the third tracker gave false lists of holders in a..b, which may cost time (E10)."""
        told = self.of["lies"]
        return any(re.search("holders|lists", x["lies"]) and x["t"] <= b and y["t"] >= a for x, y in zip(told, told[1:] + [dict(t=INF)]))

    def invites(self, donors, a, b, version=INF):
        """The different invites, enrolled at some time in a..b, that some donors have."""
        if self.trust != "enrolled":
            return set(donors)
        enrolled, found = set(), set()
        for c, after in zip(self.changes, self.changes[1:] + [dict(t=INF, catalog=INF)]):
            if c["args"][0] == "enrol":
                enrolled = enrolled - {c["args"][2]} if c["args"][1] == "--remove" else enrolled | {c["args"][1]}
            if c["began"] <= b and after["t"] >= a if version == INF else c["catalog"] <= version + 1 and after["catalog"] > version:
                found |= enrolled
        return {"d7" if d == "d8" else d for d in donors} & found

    def judge_shutting_out(self):
        for e in self.of["shut out"]:
            node, a, b = e["node"], e["began"] + HEAR, e["t"]
            heard = all(self.linked("nobody", t, e["began"] - 3, a) >= HEAR + 2 for t in ("host", "t2")) or self.linked("nobody", "host", e["began"] - 3, a) >= HEAR + 2
            if b > a and heard:
                lan = [n for n, x in self.nodes.items() if x.get("lan") and not x["settings"].get("private")]
                hears = lambda n: next((p + HEAR for p, q in gaps(self.apart(n, "host"), e["began"], b) if q - p >= HEAR), b)
                known = max([a] + [hears(n) for n in lan if node in lan and n != node])
                if known > a:
                    self.notes["excused: seconds in which a member on the LAN may not have heard of a revocation"] += round(known - a)
                if node not in ("d0", "d5"):  # Their donor and chatter take slices from each other.
                    came = [x for x in self.of["disk"] if x["node"] == node and known < x["t"] < b and x["came"]]
                    self.check("G8", not came, "fetched while shut out", e, [(round(x["t"] - e["began"]), len(x["came"])) for x in came][:8])
                self.check("G8", e["health"][0] in (None, 503), "healthy while shut out", e, e["health"])
                went = [x for x in self.of["disk"] if x["node"] == node and x["role"] == "donor" and a < x["t"] < b and x["went"]]
                self.check("G8", not went, "deleted while shut out", e, len(went))
        for e in self.of["hurt"]:
            if e["eio"] and "cache" in self.nodes.get(e["node"], {}).get("settings", {}):  # A small cache evicts and refetches all the time.
                e["lost"] = [x for x in e["lost"] if x.startswith("donor/")]
            self.check("A13 EIO" if e["eio"] else "C5 power", not e["lost"], "lost intact slices", e, f"{len(e['lost'])} of {e['had']}")

    def rotted(self, node, h, a, b):
        return any(h in f["slices"] for f in self.hit(node, a, b, "rot"))

    def removed(self, node, a, b):
        return [c for c in self.commands[node, "rm"] if c["began"] <= b and c["t"] >= a]

    # Replies

    def matches(self, e, version, messages, tokens, text, whole):
        want = self.reference.get(key(version, messages, tokens))
        return want and (want["text"] == text if whole else want["text"].startswith(text))

    def has_logits(self, e, version, messages, tokens):
        want = self.reference[key(version, messages, tokens)]["logits"]
        return not want or want in e.get("logits", ()) or any(e["began"] - 0.1 <= t <= e["t"] + 1 for t in self.logits[e["node"], want])

    def judge_turns(self):
        talks = {}
        for e in self.of["turn"]:
            seen, before = e["seen"], talks.get(e["talk"])
            talks[e["talk"]], version, text = e, seen["version"], seen["text"]
            self.notes[f"turns by {e['api']}, {'streamed' if e['stream'] else 'whole'}"] += 1
            if text or seen["done"]:
                if not self.check("B11", version in self.versions and all(l == seen["labels"][0] and "confirmed" in l for l in seen["labels"]), "no version, or several", e, seen["labels"][:1]):
                    continue
                self.check("A2 B1", self.matches(e, version, e["messages"], e["tokens"], text, seen["done"]), "wrong text", e, f"{version} {e['messages']} {text!r}")
                if seen["done"] and version.startswith("fl@"):
                    self.check("A1 B3", self.has_logits(e, version, e["messages"], e["tokens"]), "wrong logits", e, f"{version} {e['messages']}")
                self.judge_label(e, seen, version)
                if "@" in e["model"]:
                    self.check("B9", version == e["model"], "another version", e, version)
                elif not before:
                    self.judge_newest(e, [version], seen["labels"][-1].get("retired"))
                else:
                    kind = "after a power cut" if any(f.get("hurt") for f in self.hit(e["node"], before["began"], e["t"])) else "after a full disk" if self.hit(e["node"], before["began"], before["t"], "full") else "after a restart" if self.hit(e["node"], before["began"], e["t"], "restart", "leave") else "after a reply that the client cut short" if before["broke"] else "for no known reason"
                    was = before["seen"]["version"]
                    self.notes["later turns on a retired version"] += bool(seen["labels"][-1].get("retired"))
                    disowned = any("--stolen" in c["args"] and c["began"] <= e["t"] and was not in c["listed"].values() and any(was in x["listed"].values() for x in self.changes if x["t"] < c["t"]) for c in self.changes)
                    forgot = any(f.get("disk") in ("old", "empty") for f in self.hit(e["node"], before["began"], e["t"], "restart", "leave"))
                    if version != was and (disowned or forgot):
                        self.notes["excused: a conversation's version was " + ("disowned" if disowned else "forgotten with its disk")] += 1
                    self.check("B7 keeps", version == was or disowned or forgot, kind, e, f"{before['seen']['version']} then {version}")
            self.check("F4", not seen["after_error"] and not seen["garbled"] and not (seen["error"] and seen["done"]), "events after an error", e, e["body"][-200:])
            if e["status"] and not self.hit(e["node"], e["began"], e["t"], "freeze") and not self.starved(e["began"], e["t"]):
                self.check("F5", e["silence"] < (10 if e["stream"] else 90) + 5, "silent", e, f"{e['silence']:.0f} s, stream {e['stream']}")
            if seen["error"] and "may have begun with another version" in seen["error"]:
                self.judge_refusal(e, before)
                continue
            if seen["error"]:
                right = {404} if "unknown model" in seen["error"] else {400, 404} if e["chained"] and "last 64 responses" in seen["error"] else {503}
                self.check("F3", seen["form"] and e["status"] in right | {200}, "status or form", e, f"{e['status']} {e['body'][-200:]}")
            if e["broke"] != "abandoned" or seen["error"]:
                restarted = before and self.hit(e["node"], before["began"], e["t"], "restart", "leave")
                if e["chained"]:
                    forgot = e["status"] in (400, 404) and "unknown model" not in (seen["error"] or "")
                    self.check("F6", not forgot or restarted, "forgot a response", e, seen["error"])
                    if forgot:
                        continue
                self.judge_outcome(e, e["model"], seen["done"], seen["error"], before and before["seen"]["version"])

    def judge_refusal(self, e, before):
        """A turn may be refused for its version only in the cases that api.md lists, and the refusal must name the conversation's own."""
        node, named = e["node"], {f"{name}@{version}" for name, version in re.findall(r"(\w+)~(\w{12})", e["seen"]["error"])}
        earlier = [x for x in self.of["turn"] if x["node"] == node and x["began"] < e["t"] and x is not e and x["seen"]["version"] in named]
        private = self.nodes[node]["settings"].get("private") and any(self.hit(node, x["began"], e["t"], "restart") for x in earlier)
        replies = [m["content"].encode() for m in e["messages"] if m["role"] == "assistant"]
        alike = replies and (all(len(r) < 16 for r in replies) or before["broke"] and len({x["seen"]["version"] for x in earlier if x["seen"]["text"].encode()[:16] == replies[-1][:16]}) > 1)
        # A disk that is older than the conversation's last reply may know nothing of its version.
        forgot = before and any(f.get("disk") == "old" for f in self.hit(node, before["began"], e["t"], "restart"))
        fair = before and len(named) >= 2 and (before["seen"]["version"] in named or forgot) and (private or alike)
        if self.check("B7 refusal", fair, "refused a conversation that it could recognise", e, e["seen"]["error"]):
            self.notes["excused: a conversation's version could not be told"] += 1
        self.check("F3", e["seen"]["form"] and e["status"] in (200, 400), "status or form", e, e["status"])

    def judge_label(self, e, seen, version):
        label, node = seen["labels"][-1], e["node"]
        retired, name = label.get("retired"), version.split("@")[0]
        self.check("B11", e["header"] == version or e["header"] is None and e["t"] - e["began"] > 9, "header", e, e["header"])
        if e["api"] == "openai":
            self.check("B11", set(seen["prints"]) == {version}, "system_fingerprint", e, seen["prints"][:1])
        if retired:
            self.check("B11", all(m in (None, version) for m in seen["models"]) or e["t"] - e["began"] > 9, "model of a retired version", e, seen["models"][:1])
        truths = {None if c["listed"].get(name) == version else "replaced" if name in c["listed"] else "withdrawn" for c in self.may_know(node, e["began"], e["t"])}
        thefts = [c for c in self.changes if "--stolen" in c["args"] and c["began"] <= e["t"]]
        if self.versions[version]["stolen"]:
            truths = {None if c["listed"].get(name) == version else "disowned" for c in self.may_know(node, e["began"], e["t"])}
            self.check("B10 G13", retired in truths and (None in truths or "@" in e["model"]), "a thief's version answered", e, f"{e['model']} {label}")
        elif thefts and truths != {None}:
            truths.add("disowned")
        self.check("B11", retired in truths, "wrong word for retired", e, f"{label}, where the truth is {truths}")
        if label["confirmed"]:
            # A tracker is still heard if only its way in, or the node's way out, is cut.
            mute = lambda t: [span for n, open_way in ((node, "out"), (t, "in")) for f in self.hit(n, e["began"] - HEAR - 2, e["t"]) if f.get("way") != open_way and (f["t"], f["end"]) in self.apart(node, t) for span in self.surely(f, t)]
            self.check("B11", any(any(gaps(mute(t), e["began"] - HEAR - 2, e["t"])) for t in TRACKERS + ("t3",)), "confirmed with no tracker", e, label)

    def judge_newest(self, e, versions, retired):
        node, name = e["node"], versions[0].split("@")[0]
        known = [c["listed"].get(name) for c in self.may_know(node, e["began"], e["t"])]
        fresh = any(v in known for v in versions)
        if retired == "replaced":
            self.check("B8", fresh or not self.in_touch(node, e["began"] - 1, e["t"]), "a replaced version answered with a tracker in reach", e, versions)
        else:
            self.check("B7 newest", fresh or retired == "withdrawn" and None in known, "a retired version answered and did not say so", e, f"{versions}, where the swarm has {known}")

    def judge_outcome(self, e, model, done, error, pinned=None, chat=True):
        """E1 for chats. Other commands that fetch are held to A11, which lets a fault cost only time."""
        node, a, b, name, promise = e["node"], e["began"], e["t"], model.split("@")[0], "E1 turns" if chat else "A11 commands"
        if done:
            if chat and not self.lied(a, b) and not self.hit(node, a - 30, b) and self.linked(node, "host", a - 30, b) >= b - a + 29 and not self.starved(a, b):
                self.check("A7", b - a < 14, "a slow turn with the seed in reach", e, model)
            if chat and self.nodes[node]["nat"]:
                self.check("A10 E8", True)
            if chat and not any(self.linked(node, t, a - 1, b) for t in TRACKERS):
                self.check("A4 E3", True)
            return self.check(promise, True)
        def excuse(why):
            self.notes["excused: " + why] += 1
            if "--excuses" in sys.argv:
                print(f"excused, {why}: {node} {a - self.zero:.1f}..{b - self.zero:.1f} s: {model} {pinned or ''}: {(error or '')[-200:]}")
            return self.check(promise, True)
        if e.get("code") == "hung" or e.get("broke") == "TimeoutError":
            return self.check(promise, False, "hang", e, model)
        if self.hit(node, max(a, b - 3), b, "restart", "leave") and (not error or e.get("code") == -9 or e.get("broke") or any(f.get("hurt") for f in self.hit(node, a, b)) or re.search("stop|shut|closed|cancel|EOF|reset|refused|in use", error)):
            return excuse("its own node was stopped")
        if not self.check("A3", error, "failed with no error", e, f"{e.get('status')} {e.get('broke')} {e.get('code')}"):
            return
        error = error.strip().splitlines()[-1]
        if self.hit(node, a - 0.5, b, "engine") and "llama" in error:
            return excuse("its engine was killed")
        if self.hit(node, a, b, "full") and re.search("no room|no space|leave room", error):
            return excuse("its disk was full")
        if self.lacks_room_beside_kept(e, name, error):
            return excuse("it had no room beside kept models (C2)")
        if self.hit(node, a, b, "pause") and "pause" in error:
            return excuse("paused by its owner")
        if "in use by another kestrel" in error and (self.hit(node, a, b) or any(c is not e and c["node"] == node and c["began"] <= b and c["t"] >= a for c in self.of["command"])):
            return excuse("the folder is in use (C20)")
        if re.search("banned|revoked", error) and (any(f.get("way") == "ban" for f in self.hit(node, a, b)) or any(x <= b and y >= a for t in TRACKERS for x, y in self.still_banned(node, t))):
            return excuse("it was banned, and told so")
        listed = [c["listed"].get(name) for c in self.may_know(node, a, b)]
        wanted = model if "@" in model else pinned
        if "cannot tell whether the swarm has" in error:  # It lacks the version, and only a tracker may deny that (A12).
            self.check("B12", b - a >= 59, "gave up early", e, error)
            if all(self.linked(node, t, max(a, b - 60), b) < 20 for t in TRACKERS) or self.lied(a, b):
                return excuse("no tracker was in reach for 20 s of the last 60 (A3)")
            return self.check(promise, False, "could not tell though a tracker was in reach", e, f"{model}: {error}")
        if "no such version" in error:
            gave = [x["began"] for x in self.of["turn"] if x["node"] == node and x["t"] < a and x["seen"]["done"] and x["seen"]["version"] == model]
            if gave and any(self.kept(node, "chatter", h, gave[-1], b) for h in self.slices[model]) and not self.removed(node, gave[-1], b) and not any(f.get("disk", "same") != "same" for f in self.hit(node, gave[-1], b)):
                return self.check("B9", False, "a version that answered before is unknown", e, error)
            if any(v != model for v in listed):
                return excuse("a retired version that this machine lacks")
            return self.check("B9", False, "a listed version is unknown", e, error)
        ref, index = re.search(r"slice (\w{12})\w*/(\d+): the operator has replaced", error), re.search(r"no reachable holder of slice (\d+) \(", error)
        if not ref and index and wanted and wanted not in listed:
            ref = None, wanted.split("@")[1], index[1]
        if ref:
            version = f"{name}@{ref[1]}"
            since = max([c["t"] for c in self.changes if c["listed"].get(name) == version and c["t"] < b], default=0)
            since = next((c["began"] for c in self.changes if c["t"] > since), INF)
            replaced = all(name in c["listed"] for c in self.may_know(node, a, b)) and not self.versions[version]["stolen"] and not any("--stolen" in c["args"] and c["t"] > since and c["began"] < b for c in self.changes)
            remembers = [t for t in TRACKERS if not self.hit(t, since - 30, b) and self.linked(node, t, a - HEAR, b) >= b - a + HEAR - 1e-3]
            h = self.versions[version]["slices"][int(ref[2])][0]
            donors = [d for d in self.donors if d != node and self.kept(d, "donor", h, since, b) and not self.hit(d, since - 10, b)]
            if chat and replaced and remembers and donors:
                return self.check("9.13", False, "a replaced version failed though its donors were in reach", e, f"{donors} {remembers} {model}: {error}")
        if re.search("replaced or withdrawn|no longer published", error) and (any(v != wanted for v in listed) if wanted else len(set(listed)) > 1 or None in listed):
            return excuse("its model was replaced or withdrawn")
        if "unknown model" in error and None in listed:
            return excuse("its model was withdrawn")
        if re.search("no reachable holder|no tracker|deadline", error) and b - a >= 59:
            self.check("B12", b - a < 80 * 3 or self.hit(node, a, b, "freeze") or any(self.linked(node, n, a, b) for n in self.donors + ["host"]), "failed late", e, error)
            reach, holder = self.best_holder(node, name, wanted, error, b)
            if reach < 20:
                return excuse("no holder was in reach for 20 s of the last 60 (A3)")
            return self.check(promise, False, "failed though a holder was in reach", e, f"{holder} for {reach:.0f} s; {model}: {error}")
        self.check(promise, False, re.sub(r'[0-9a-f]{8,}\S*|\d+(\.\d+)?|"\S*"|/\S+', "_", error)[:110], e, f"{model}: {error}")

    def lacks_room_beside_kept(self, e, name, error):
        """Whether an error rightly blames kept models: their owner saved each, and the least that the work needs cannot fit beside them."""
        node, a, b = e["node"], e["began"], e["t"]
        blamed = re.search(r"this machine keeps \((.*?)\) take ([\d.]+) ?(\w?B), and only `kestrel rm`", error)
        saved = {c["args"][1].split("@")[0] for c in self.of["command"] if c["node"] == node and c["began"] < b and {"--all", "--background", "--copy"} & set(c["args"])}
        if not blamed or not saved >= set(blamed[1].split(", ")):
            return False
        theirs = {h for v, s in self.slices.items() if v.split("@")[0] in blamed[1].split(", ") for h in s}
        taken = min(sum(self.size[h] for h in theirs), 1.05 * float(blamed[2]) * {"B": 1, "kB": 1e3, "MB": 1e6}[blamed[3]])
        def need(slices):
            dense = sum(s[1] for s in slices if s[2] == "dense")
            return sum(s[1] for s in slices) if e.get("args", [0])[0] == "pull" else dense + max(s[1] for s in slices if s[2] != "dense")
        return taken + max(need(v["slices"]) for version, v in self.versions.items() if version.startswith(name + "@")) > self.cap(node, "cache", a, b, min)

    def best_holder(self, node, name, wanted, error, b):
        """The longest time in a chat's last minute for which it could reach the seed, or a donor that had the slice, whichever version it was after."""
        index, results = re.search(r"slice (\d+) \(", error), []
        for version in [wanted] if wanted else {c["listed"].get(name) for c in self.may_know(node, b - 5, b)}:
            if not version:
                return 0, None
            unlisted = [(c["began"], after["t"]) for c, after in zip(self.changes, self.changes[1:] + [dict(t=INF)]) if c["listed"].get(name) != version or c["by"] == "thief" and self.versions[version]["stolen"]]
            best = max((q - p for p, q in gaps(self.apart(node, "host") + unlisted, b - 60, b)), default=0), "the seed"
            for d in self.donors if index and int(index[1]) < len(self.versions[version]["slices"]) else ():
                if d != node and self.kept(d, "donor", self.versions[version]["slices"][int(index[1])][0], b - 60, b):
                    ways = [self.apart(node, t) + self.apart(d, t) for t in TRACKERS] if self.nodes[d]["nat"] else [[]]
                    best = max(best, *[(q - p, d) for way in ways for p, q in gaps(self.apart(node, d) + way + unlisted, b - 60, b)], best)
            results.append(best)
        return min(results)

    def judge_commands(self):
        for e in self.of["command"]:
            what, node, ok = e["args"][0], e["node"], e["code"] == 0
            self.notes[f"commands: {what}"] += 1
            if what == "run":
                self.judge_run(e)
            elif what in ("pull", "export", "show"):
                if e.get("survivor"):
                    last = [s for s in self.of["status"] if s["got"] and s["t"] < self.ending][-1]["got"]
                    if all(m["least_copies"] >= 3 for m in last["models"]):
                        self.check("D3 E4", ok, "lost with the seed and two donors", e, e["said"][-200:])
                elif not ok and "leave room for" in e["said"] and self.cap(node, "cache", e["began"], e["t"], min) < 2.1 * max(sum(self.size[h] for h in s) for v, s in self.slices.items() if v.startswith(e["args"][1].split("@")[0] + "@")):
                    self.notes["excused: a pull that is larger than the cache"] += 1
                elif not ok and what == "export" and "no room" in e["said"] and not self.hit(node, e["began"], e["t"], "full"):
                    self.check("C18", False, "no room for an export through a small cache", e, e["said"][-200:])
                else:
                    self.judge_outcome(e, e["args"][1], ok, e["said"], chat=False)
                got = json.loads(e["out"]) if ok else {}
                got = got.get("model", got)
                version = f"{got.get('name')}@{got.get('version')}"
                if "--move" in e["args"]:
                    self.notes[f"moves that {'worked' if ok else 'failed'}{' at the second try' * e['again']}"] += 1
                    self.check("C26", not ok or e.get("sha") == self.versions[version]["sha"], "wrong file", e, version)
                elif what == "export":
                    self.check("C18", e.get("sha") == self.versions[version]["sha"] if ok else "sha" not in e or e["code"] == -9 or self.hit(node, e["began"], e["t"]), "wrong file", e, version)
                if ok and "@" in e["args"][1]:
                    self.check("B9", version == e["args"][1], "another version", e, version)
                if ok and "--all" in e["args"] and not self.hit(node, e["t"], e["t"] + LOOK) and not self.removed(node, e["began"], e["t"] + LOOK) and self.cap(node, "cache", e["began"], e["t"] + LOOK, min) > 60e6:
                    lacks = [h for h in self.slices[version] if not self.has(node, "chatter", h, e["t"], e["t"])]
                    self.check("C2", not lacks, "pull --all left slices out", e, f"{version} lacks {len(lacks)}")
            elif what == "list" and ok:
                got = {m["name"]: f"{m['name']}@{m['version']}" for m in json.loads(e["out"])["models"] or []}
                # A node that is shut out may have heard only the charter after a theft. It then leaves out what the operator's folder did not list.
                known = [c["listed"] for c in self.may_know(node, e["began"], e["t"])]
                thefts = [c for c in self.changes if "--stolen" in c["args"] and c["began"] <= e["t"] and any(f.get("way") == "ban" for f in self.hit(node, c["began"], e["t"]))]
                known += [{name: v for name, v in listed.items() if v in c["listed"].values()} for c in thefts for listed in known]
                self.check("G1 G5", got in known, "list is out of date", e, got)
            elif what == "import":
                self.notes[f"imports that {'worked' if ok else 'failed'}"] += 1
            elif what == "leave":
                self.judge_leave(e)
            elif not ok and not self.hit(node, e["began"], e["t"], "restart", "leave") and "in use by another" not in e["said"]:
                fair = what in ("list", "status") and not self.in_touch(node, e["began"], e["t"]) or what == "rm" and re.search("unknown model|not on this machine|a chat is in progress|banned|revoked|holder of the manifest", e["said"])
                self.check("C20 H4", fair, f"{what} failed", e, e["said"][-300:])
            else:
                self.check("C20 H4", True)

    def judge_run(self, e):
        model, messages, tokens, ok = e["args"][1], [lib.user(e["args"][2])], int(e["args"][4]), e["code"] == 0
        name = model.split("@")[0]
        if ok or e["out"]:
            fits = [v for v in self.versions if v.startswith(model + "@" * ("@" not in model)) and self.matches(e, v, messages, tokens, e["out"], ok)]
            if self.check("A2 B1 F7", fits, "wrong text", e, f"{e['args']} {e['out']!r}") and ok:
                if name == "fl":
                    fits = [v for v in fits if self.has_logits(e, v, messages, tokens)]
                    self.check("A1 B3", fits, "wrong logits", e, e["args"])
                said = re.search(r"from version (\S+), which the operator has (\w+)", e["said"])
                if fits and "@" not in model and not e.get("trial"):
                    self.judge_newest(e, fits, said and said[2])
        if not e.get("trial"):
            return self.judge_outcome(e, model, ok, e["said"])
        node = e["node"]
        if e.get("moved"):
            return self.check("C26", ok or self.hit(node, e["began"] - 1, e["t"], "restart"), "a moved model does not run offline", e, e["said"][-300:])
        if e["began"] > self.ending:
            pulled = [c for c in self.commands[node, "pull"] + self.commands[node, "export"] if c["began"] > self.ending and c["code"] == 0 and c["args"][1] == name]
            if pulled and self.cap(node, "cache", self.ending, INF, min) > 60e6:
                self.check("A4 C2", ok, "a whole model does not run alone", e, e["said"][-300:])
            return
        for turn in reversed(self.of["turn"]):
            version = turn["seen"]["version"]
            if turn["t"] < e["began"] and turn["node"] == node and turn["seen"]["done"] and (turn["messages"], turn["tokens"]) == (messages, tokens) and model in (version, version.split("@")[0]):
                lost = any(turn["began"] <= y <= e["t"] + LOOK for h in self.slices[version] for _, y in self.held[node, "chatter"].get(h, ()))
                if not lost and not self.hit(node, turn["began"], e["t"], "rot") and not self.removed(node, turn["began"], e["t"]) and not any(f.get("disk", "same") != "same" for f in self.hit(node, turn["began"], e["t"])):
                    self.check("A4 C1 C3", ok, "cannot be repeated offline", e, f"{e['args']}, first at {turn['t'] - self.zero:.1f} s with {version}: {e['said'][-300:]}")
                return

    def judge_leave(self, e):
        left = [h for h in self.held[e["node"], "donor"] if self.kept(e["node"], "donor", h, e["t"], e["t"] - 1.5)]
        if e["code"] == 0:
            self.check("D17", not left, "left copies behind", e, len(left))
            self.judge_handover(e)
        else:
            self.check("D17", "kept" in e["said"] and (left or self.hit(e["node"], e["t"], e["t"] + 1)), "leave failed", e, e["said"][-300:])
            # Where no donor is trusted, nobody can prove a retired version whose file the operator has deleted.
            unanchored = self.trust == "default" and not any(self.always_on_seed(h, e["began"], e["t"]) for h in left)
            self.check("D17", unanchored or self.linked(e["node"] + "'s leave", "host", e["began"], e["t"]) < e["t"] - e["began"] - 1 or len(self.listings(e["began"], e["t"])) > 1, "kept copies that the seed has", e, e["said"][-200:])

    def judge_handover(self, e):
        """With the host up, no slice that stays listed is left short of copies that an untouched donor with room for everything lacks."""
        node, a, b = e["node"], e["began"], e["t"]
        listed = [set().union(*[self.slices[v] for v in c["listed"].values()]) for c in self.listings(a - 15, b + 2)]
        if not self.hit("host", a - 40, b):
            heirs = [d for d in self.roomy(b, set.union(*listed)) if not self.hit(d, a - 30, b) and self.cap(d, "disk", a - 30, b, min) == self.cap(d, "disk", b, b, max)]
            for h in set.intersection(*listed):
                if self.kept(node, "donor", h, a - 10, a - LOOK):
                    holders = {d for d in self.donors if d != node and self.has(d, "donor", h, a, b)}
                    self.check("D17", len(holders) >= 3 or holders >= set(heirs), "did not hand a slice on", e, f"{h}: on {holders}, beside {heirs}")

    # Disks

    def judge_disks(self):
        used, over = collections.Counter(), {}
        for e in self.of["disk"]:
            node, role, t = e["node"], e["role"], e["t"]
            store, name = (node, role), "disk" if role == "donor" else "cache"
            had = used[store]
            used[store] += sum(self.size.get(h, 0) for h in e["came"]) - sum(self.size.get(h, 0) for h in e["went"])
            for h in e["came"]:
                self.check("A1 B4 C12", (h not in e["wrong"] or self.rotted(node, h, 0, t)) and h in self.size, "a wrong slice on disk", e, h)
            if store in over and t - over[store]["t"] > LOOK:
                self.check("C12" if role == "donor" else "C10", False, "grew beyond its cap", over[store], f"{had} bytes")
            over.pop(store, None)
            if e["came"] and not self.tampered(node, t):
                self.check("C12" if role == "donor" else "C10", True)
                if used[store] > self.cap(node, name, t - 10, t, max) and used[store] > had:
                    over[store] = e
            paused = [c for c in self.commands[node, "pause"] if c["code"] == 0 and c["t"] + 5 < t < min([r["began"] for r in self.commands[node, "resume"] if r["began"] > c["t"]], default=INF)]
            if paused and role == "donor":
                self.check("H3", not e["came"], "fetched while paused", e, len(e["came"]))
            if e["went"] and not self.tampered(node, t):
                self.judge_deletions(e, had) if role == "donor" else self.judge_evictions(e, had)
        self.checks["H3"] += len([c for (_, what), cs in self.commands.items() if what == "pause" for c in cs])
        for e in self.of["cap"]:
            node, a = e["node"], e["t"]
            if e["key"] == "disk" and self.cap(node, "disk", a + 10, a + 70, max) == e["bytes"] and self.linked(node, "host", a, a + 65) > 64 and a + 70 < self.ending:
                kept = [h for h in self.held[node, "donor"] if self.kept(node, "donor", h, a + 62, a + 62)]
                held, unanchored = sum(self.size[h] for h in kept), self.trust == "default" and not any(self.always_on_seed(h, a, a + 62) for h in kept)
                self.check("C13", held <= e["bytes"] or unanchored, "over a lowered cap after a minute", e, f"{held} > {e['bytes']}")

    def judge_evictions(self, e, had):
        node, t = e["node"], e["t"]
        if self.cap(node, "cache", t - 70, t, min) > 60e6 and not self.hit(node, t - LOOK - 5, t, "full"):
            names = [c["args"][1] for c in self.removed(node, self.earliest(node, "chatter", t), t)]
            for h in e["went"]:
                named = any(h in s and v.split("@")[0] in names for v, s in self.slices.items())
                retired = "--withdrawn" in names and any(all(h not in self.slices[v] for v in c["listed"].values()) for c in self.may_know(node, t - LOOK - 3, t))
                self.check("C15 G5", named or retired or self.rotted(node, h, 0, t), "a chatter lost a slice", e, f"{h}; rm {names}")

    def judge_deletions(self, e, had):
        node, t = e["node"], e["t"]
        cap, leaving = self.cap(node, "disk", t - 3 * LOOK, t, min), self.hit(node, t - LOOK - 5, t, "leave", "full")
        recent = [set().union(*[self.slices[v] for v in c["listed"].values()]) for c in self.listings(t - HEAR, t)]
        known = [set().union(*[self.slices[v] for v in c["listed"].values()]) for c in self.may_know(node, t - LOOK, t)] if self.linked(node, "host", t - HEAR, t) < HEAR - 1 else recent
        for h in e["went"]:
            others = [d for d in self.donors if d != node and (self.has(d, "donor", h, t, t) or self.has(d, "donor", h, t - 30, t) and any(f.get("disk", "same") != "same" or f.get("hurt") or f["what"] in ("leave", "full") for f in self.hit(d, t - 30, t)) or self.has(d, "donor", h, t - 30, t) and self.cap(d, "disk", t - 30, t, min) < self.cap(d, "disk", 0, 0, min))]
            proved = self.seed_proved(node, h, t)
            if self.trust == "default":
                self.check("A13 anchors", proved or self.discarded(node, h, t), "deleted a copy with no anchor in reach", e, f"{h}: left on {others}")
            if not all(h in s for s in recent + known):
                grown = had + sum(self.size[x] for x in e["came"])
                surplus = len(others) >= 3 and any(h in s for s in recent + known)  # It may have been evicted while it was listed.
                staged = any(h in self.slices[v] for c in self.may_know(node, t - HEAR, t) for v in c.get("staged", {}).values())
                surplus |= staged and self.trust != "default" and len(self.invites(others, t - 30, t)) >= 3
                self.check("D18", leaving or surplus or grown > 0.9 * cap - 3e6, "deleted a retired slice with room to spare", e, f"{h}: {had} of {cap}")
                if not others and not proved and not any(h in s for s in recent + known):
                    self.judge_last_retired_copy(e, h)
                if not others and not leaving and had <= cap and not any(h in s for s in recent):
                    self.check("D18", len(roomy := self.roomy(t, recent[-1])) < 3, "deleted a retired slice's last copy beside free room", e, f"{h}: {roomy}")
            elif leaving or had > cap:
                self.check("C13 D17", others or self.linked("nobody", "host", t - 15, t), "deleted the last copy", e, h)
            else:
                self.check("D8 C14", len(others) >= 3, "evicted below three copies", e, f"{h}: left on {others}")
                self.check("D14", len(self.invites(others, t - 30, t)) >= 3, "evicted below three enrolled copies", e, f"{h}: left on {others}")

    def discarded(self, node, h, t):
        return any(c.get("discards") and all(h not in self.slices[v] for v in c["listed"].values()) for c in self.may_know(node, t - LOOK, t))

    def judge_last_retired_copy(self, e, h):
        """No order, limit or `leave` may delete it, unless the donor may be going by a discard."""
        discards = self.discarded(e["node"], h, e["t"])
        if discards:
            self.notes["excused: a retired slice's last copy was discarded"] += 1
        self.check("D17 D18 last", discards, "deleted a retired slice's last copy", e, h)

    def roomy(self, t, listed):
        """The counted donors, untouched of late, that had free room for every listed slice that they lacked."""
        need = lambda d: sum(self.size[h] for h in listed | {h for h in self.held[d, "donor"] if self.has(d, "donor", h, t, t)})
        return [d for d in self.invites(self.donors, t, t) if not self.hit(d, t - 30, t) and self.cap(d, "disk", t - 30, t, min) > need(d) + 2e6]

    # Counting and repair

    def judge_status(self):
        catalogs = {c["catalog"]: c["listed"] for c in self.changes + self.of["interim"]}
        for e in self.of["status"]:
            got, a, b = e["got"], e["began"], e["t"]
            if self.zero < a and self.in_touch("eye", a - 2, b) and not self.starved(a, b):
                self.check("E2 status", got, "no status with a tracker up", e, e["said"])
            if not got:
                continue
            # Status counts only donors that were heard from in the last 8 s. A donor whose way out is open still sends heartbeats, if only to the third tracker.
            # A ban silences a donor for this answer only if the answer's own catalogue has it.
            silences = lambda f: f["parts"] and f.get("way") not in ("in", "host", "trackers") and (f.get("way") != "ban" or self.bans(f, got["catalog_version"]))
            beats = lambda d: any(gaps([span for f in self.hit(d, a - 10, b) if silences(f) for span in ([(f["shut"]["began"], f["shut"]["t"])] if "shut" in f else self.surely(f, None))], a - 10, b)) or self.hit(d, a - 16, b, "leave")
            alive = [d for d in self.donors if beats(d)]
            for m in got["models"] or []:
                version = catalogs[max(v for v in catalogs if v <= got["catalog_version"])].get(m["name"])
                if not self.check("B6 status", version, "a model that its catalogue lacks", e, m["name"]):
                    continue
                counted = self.invites(self.donors, a, b, got["catalog_version"])
                real = [len({"d7" if d == "d8" and self.trust == "enrolled" else d for d in alive if self.has(d, "donor", s[0], a - 16, b)} & counted) for s in self.versions[version]["slices"]]
                by = m["by_copies"] or []
                wrong = [(k, sum(by[k:]), sum(n >= k for n in real)) for k in range(1, len(by)) if sum(by[k:]) > sum(n >= k for n in real)]
                self.check("A5 D1 D2 D12 D14", not wrong and m["least_copies"] <= min(real), f"counts copies that are not there, {'caught up' if got['ready'] else 'catching up'}", e, f"{version}: (copies, said, real) {wrong}; alive {alive}")
                if got["ready"]:
                    self.check("D19", m["at_risk"] == sum(by[:3]) == sum(m["by_cause"]), "slices at risk do not add up", e, m)
                else:
                    self.check("D13", not m["at_risk"], "names slices at risk while catching up", e, m["name"])

    def judge_repair(self):
        """Each second, counts the copies on donors that no fault touches. The clock runs while D4's conditions hold and nothing new has happened."""
        events = sorted([t for n in self.donors + list(TRACKERS) for f in self.faults[n] for t in (f["t"],)] + [c["t"] for c in self.changes] + [e["t"] for e in self.of["cap"] if e["key"] == "disk"])
        health = {t: [(e["t"], e["status"] == 200 or e["status"] == 503 and "catching" not in e["body"]) for e in self.of["health"] if e["node"] == t] for t in TRACKERS}
        disks, holders, had_three, since, short, listed = iter(self.of["disk"]), collections.defaultdict(set), set(), {}, None, None
        e = next(disks)
        for t in range(int(self.zero), int(self.ending)):
            while e and e["t"] <= t:
                if e["role"] == "donor":
                    for h in e["came"]:
                        holders[h].add(e["node"])
                    for h in e["went"]:
                        holders[h].discard(e["node"])
                e = next(disks, None)
            listed = set().union(*[self.slices[v] for v in self.listings(t, t)[-1]["listed"].values()])
            ready = [k for k in TRACKERS if not self.hit(k, t, t) and health[k][max(0, bisect.bisect(health[k], (t,)) - 1)][1]]
            live = {d for d in self.invites(self.donors, t, t) if not self.hit(d, t, t)}
            partly = {d for d in self.donors if any(f.get("way") in ("host",) + HARMLESS or f["what"] in ("leave", "full", "hang") for f in self.hit(d, t, t))} | ({"d8"} if self.trust == "enrolled" else set())
            had_three = {h for h in listed if h in had_three or len(holders[h] & live) >= 3}
            lacking = {h for h in had_three if len(holders[h] & (live | partly)) < 3 and (holders[h] & live or not self.hit("host", t, t))}
            total = sum(self.size[h] for h in listed)
            # Until a discard, a retired slice's only copy keeps its room. Where no donor is trusted, so does any that the seed cannot prove.
            pinned = collections.Counter()
            for h in () if self.listings(t, t)[-1].get("discards") else holders.keys() - listed:
                having, provable = holders[h] & live, self.on_seed(h, t, t) and not self.hit("host", t, t)
                for d in having if not provable and (len(having) == 1 or self.trust == "default") else ():
                    pinned[d] += self.size[h]
            room = sum(min(total, self.cap(d, "disk", t, t, min) - pinned[d]) for d in live) >= 3.3 * total
            since = {h: since.get(h, t) for h in lacking} if ready and room else {}
            waited = t - max(min(since.values()), events[bisect.bisect(events, t) - 1]) if since else 0
            if since:
                short = max(short or (0, t, 0), (waited, t, len(lacking)))
            elif short:
                # 15 s to notice, 5 s to order and evict, 15 s for a lost tracker, and 10 s to send.
                self.check("A6 D4", short[0] <= 45, "late repair", dict(t=short[1]), f"{short[2]} slices still lacked copies after {short[0]:.0f} s of quiet")
                self.notes["longest repair in quiet, s"] = max(self.notes["longest repair in quiet, s"], round(short[0]))
                short = None
        lacking = [h for h in listed if len(self.invites(holders[h], self.ending, self.ending)) < 3]
        self.check("A6 A8 at the end", not lacking, "slices lack copies at the end", dict(t=self.ending), len(lacking))

    def judge_processes(self):
        for e in self.of["up"]:
            self.check("E1 C5 processes", True)
        for e in self.of["exit"]:
            self.check("E1 C5 processes", False, "exited by itself", e, e["said"][-400:])
        for e in self.of["refused"]:
            self.check("E1 C5 processes", "in use by another" in e["said"], "does not start", e, e["said"])
        for e in self.of["log"]:
            self.check("E1 C5 processes", not e["panics"], "panic", e, e["panics"])
        for e in self.of["gone"]:
            if e["how"] == "SIGTERM":
                self.check("D16 G21", e["took"] < 20 and e["code"] == 0, "slow or failed exit", e, f"{e['took']:.0f} s, exit {e['code']}")
        last = {}
        for e in self.of["health"]:
            if not e["status"]:
                continue
            node, metrics = e["node"], e["metrics"]
            started = max(s["t"] for s in self.of["starting"] if s["node"] == node and s["t"] <= e["t"])
            if e["t"] < started + 24:
                self.check("D13 F11", e["status"] == 503 and not any(m[0] == "model_least_copies" for m in metrics), "caught up too soon", e, e["body"])
            elif e["t"] > self.zero + 25 and not ("behind" in e["body"] and any(c["by"] == "thief" for c in self.listings(e["t"] - 2, e["t"]))) and not self.hit(node, e["t"] - 125, e["t"]) and e["t"] < self.ending:
                self.check("D13 F11", e["status"] == 200 or "catching" in e["body"] and sum(bool(self.hit(d, e["t"] - 135, e["t"])) for d in self.donors) >= 4, "unhealthy", e, e["body"])
            for _, labels, value in (m for m in metrics if m[0] == "catalog_version"):
                was, at = last.get((node, labels), (0, 0))
                self.check("B6", float(value) >= was or any(at <= x["t"] <= e["t"] for x in self.of["tamper"] if x["node"] == node), "the catalogue went back", e, f"{was} to {value}")
                last[node, labels] = float(value), e["began"]
        for e in self.of["final"]:
            versions = {float(m[2]) for m in e["metrics"] if m[0] == "catalog_version"}
            self.check("E7", versions == {self.changes[-1]["catalog"]}, "an old catalogue after the faults", e, versions)
            self.check("F11", e["health"][0] == 200, "unhealthy after the faults", e, e["health"])
            if self.nodes.get(e["node"], {}).get("settings", {}).get("private"):
                self.check("H12", all(float(m[2]) == 0 for m in e["metrics"] if m[0] == "sent_bytes_total"), "a private chatter uploaded", e, e["metrics"])

    def judge_operator(self):
        files, words = {}, {}
        for before, e in zip([None] + self.changes, self.changes):
            what = e["args"][0]
            if not self.check("G1 G5 G12", e["code"] == 0, f"{what} failed", e, e["said"]):
                continue
            want = dict(before["listed"]) if before else {}
            if "--stolen" in e["args"]:
                want = [c for c in self.changes if c["by"] == "host" and c["t"] < e["t"]][-1]["listed"]
            if what == "publish" and "--staged" in e["args"]:
                name = e["args"][3]
                self.check("G24", e["staged"] == before["staged"] | {name: f"{name}@{json.loads(e['out'])['manifest'][:12]}"}, "not staged as commanded", e, e["staged"])
            elif what == "release" or "--staged" in e["args"]:
                name = e["args"][-1]
                self.check("G24", e["staged"] == {k: v for k, v in before["staged"].items() if k != name}, "not staged as commanded", e, e["staged"])
                if what == "release":
                    want[name] = before["staged"][name]
            elif what == "publish":
                name = e["args"][3]
                want[name] = f"{name}@{json.loads(e['out'])['manifest'][:12]}"
                self.check("G4", files.setdefault(e["args"][1], want[name]) == want[name] and want[name] in self.versions, "the same file gave another model", e, want[name])
            elif what == "withdraw":
                del want[e["args"][1]]
            elif what == "describe":
                words[e["args"][1]] = e["args"][3]
            self.check("G1 G5 G12", e["listed"] == want and (not before or e["catalog"] > before["catalog"] or e["args"] == ["ban"]), "the catalogue is not as commanded", e, e["listed"])
            if before and e["by"] == before["by"] and "discards" in e:
                retires = set(before["listed"].values()) - set(e["listed"].values())
                lasts = what == "discard" or before["discards"] and not retires and "--stolen" not in e["args"]
                self.check("D18 discard", e["discards"] == lasts, "a discard ended early" if lasts else "a discard outlasted a retirement", e, e["args"])
            if what == "publish" and name in words:
                self.check("G5", e["described"][name] == words.pop(name), "publishing again lost the description", e, e["described"])
                if e["described"][name]:
                    words[name] = e["described"][name]

    # Staged versions, mirrors, the LAN, saved contexts and parallel chats

    def judge_staging(self):
        """A version that has never been released is offered nowhere. That the old one goes on answering is judged with every other turn."""
        released = {v: min([c["began"] for c in self.changes if v in c["listed"].values()], default=INF) for v in self.versions}
        staged = {v for c in self.changes for v in c.get("staged", {}).values()}
        hidden = lambda t: [v for v in staged if released[v] > t]
        for e in self.of["asked for staged"]:
            if e["version"] in hidden(e["t"]) and e["status"]:
                self.notes[f"requests for a staged version that got {e['status']}"] += 1
                self.check("G24", not e["text"], "answered before its release", e, e["version"])
                self.check("G24", not any(e["version"].split("@")[1] in body for _, body in e["lists"]), "offered before its release", e, e["version"])
        for e in self.of["turn"] if staged else ():
            self.check("G24", e["seen"]["version"] not in hidden(e["t"]), "answered before its release", e, e["seen"]["version"])
        for e in self.of["command"] if staged else ():
            if e["args"][0] in ("list", "show", "pull", "export") and e["code"] == 0:
                offers = json.dumps(json.loads(e["out"]) | dict(donated=None))  # A donor's account of its copies offers nothing.
                self.check("G24", not any(v.split("@")[1] in offers for v in hidden(e["t"])), "offered before its release", e, e["args"])
        if staged:
            copied = lambda v: any(e["role"] == "donor" and e["t"] < released[v] and not any(h in self.slices[x] and released[x] <= e["t"] for x in self.versions) for e in self.of["disk"] for h in e["came"] if h in self.slices[v])
            self.check("G24", any(map(copied, staged)), "no donor copied a staged version")
            self.notes["releases of staged versions"] = sum(c["args"][0] == "release" for c in self.changes)

    def judge_mirrors(self):
        """The storm's mirrors have room for every version."""
        last = self.changes[-1]
        for node in (n for n in self.donors if self.nodes[n]["settings"].get("mirror")):
            for e in self.of["disk"]:
                if (e["node"], e["role"]) == (node, "donor") and not self.tampered(node, e["t"]) and not self.hit(node, e["t"] - LOOK - 5, e["t"], "leave"):
                    self.check("D24", not e["went"], "a mirror deleted slices", e, len(e["went"]))
            for version in [*last["listed"].values(), *last["staged"].values()]:
                lacks = [h for h in self.slices[version] if not self.has(node, "donor", h, self.ending, self.ending)]
                self.check("D24", not lacks, "a mirror is not whole at the end", dict(node=node, t=self.ending), f"{version} lacks {len(lacks)}")

    def judge_lan(self):
        for e in self.of["lan"]:
            self.notes["kB sent on the LAN"] += e["sent"] // 1000
            if self.nodes[e["node"]]["settings"].get("private"):
                self.check("H17", not e["sent"], "a private chatter spoke on the LAN", e, e["sent"])
            elif e["node"] in self.donors:
                self.check("E18", e["sent"] > 1e6, "a donor sent no weights on its LAN", e, e["sent"])

    def judge_contexts(self):
        """The replies and their logits are judged with every other turn. This shows that some began from a saved context."""
        for e in self.of["contexts"]:
            settings = self.nodes[e["node"]]["settings"]
            allowed = 0 if settings.get("private") else int(settings.get("saved-contexts", "0MB")[:-2]) * 10**6
            self.check("H18", sum(e["sizes"]) <= allowed, "saved more than it may", e, e["sizes"])
        long, resumed = [e for e in self.of["turn"] if "story" in e], 0
        for e in (e for e in long if e["seen"]["done"]):
            started = max(s["t"] for s in self.of["starting"] if s["node"] == e["node"] and s["t"] <= e["t"])
            first = not any(x is not e and (x["node"], x["story"]) == (e["node"], e["story"]) and x["t"] > started and x["began"] < e["t"] for x in long)
            resumed += first and json.loads(e["body"])["usage"]["prompt_tokens_details"]["cached_tokens"] >= 256
        if long:
            self.notes["turns that began from a saved context"] = resumed
            self.check("B3 contexts", resumed, "no turn began from a saved context")

    def count_parallel_chats(self):
        done = [e for e in self.of["turn"] if e["seen"]["done"] and e["seen"]["version"].startswith("fl@")]
        beside = lambda e, x: x is not e and (x["node"], x["seen"]["version"]) == (e["node"], e["seen"]["version"]) and x["began"] < e["began"] and e["t"] < x["t"]
        self.notes["turns on llama.cpp that passed another of the same model"] = sum(any(beside(e, x) for x in done) for e in done)

    def run(self):
        for part in (self.judge_turns, self.judge_commands, self.judge_disks, self.judge_status, self.judge_repair, self.judge_processes, self.judge_operator, self.judge_shutting_out,
                     self.judge_staging, self.judge_mirrors, self.judge_lan, self.judge_contexts, self.count_parallel_chats):
            part()
        self.notes["faults: thefts"] = sum("--stolen" in c["args"] for c in self.changes)
        for f in (f for fs in self.faults.values() for f in fs if f["end"] < INF):
            length = f["end"] - f["t"]
            self.notes[f"faults: {f['what']} {f.get('hurt') or f.get('disk') or f.get('way') or ''}".strip()] += 1
            if f["what"] in ("freeze", "cut") and length > 60:
                self.notes[f"faults: {f['what']} for over {180 if length > 180 else 60} s"] += 1
        return self


def report(*records):
    checks, breaches, notes = collections.Counter(), collections.defaultdict(list), collections.Counter()
    for n, record in enumerate(records):
        judge = Judge(record).run()
        longest = max(notes["longest repair in quiet, s"], judge.notes["longest repair in quiet, s"])
        checks.update(judge.checks), notes.update(judge.notes)
        notes["longest repair in quiet, s"] = longest
        for name, found in judge.breaches.items():
            breaches[name] += [f"record {n + 1}, {line}" for line in found]
    for name, count in sorted(notes.items()):
        print(f"{count:8} {name}")
    for promise, count in sorted(checks.items()):
        print(f"{promise:18} {count:8} checks, {sum(len(found) for (p, _), found in breaches.items() if p == promise)} breaches")
    for (promise, kind), found in sorted(breaches.items()):
        print(f"BROKEN {promise}: {kind}: {len(found)} times")
        for line in found if "--all" in sys.argv else found[:3]:
            print("    " + line[:420])
    return bool(breaches), f"{sum(checks.values())} checks; broken: {', '.join(sorted({p for p, _ in breaches})) or 'nothing'}"


def doctor(record):
    """Each forgery must add a breach of the promise that it names."""
    clean = Judge(copy.deepcopy(record)).run()
    calm = lambda e: e["t"] > clean.of["calm"][0]["t"] + 25 and e["t"] < clean.ending
    def find(r, kind, test=lambda e: True):
        return next(e for e in r if e["kind"] == kind and test(e))
    def turn(r, name="synth", api="openai", later=False):
        return find(r, "turn", lambda e: calm(e) and e["api"] == api and not e["stream"] and e["status"] == 200 and e["model"] == name and (len(e["messages"]) > 1) == later)
    def fail(e, status, message):
        e.update(status=status, body=json.dumps(dict(error=dict(message=message))))
    def other_version(r, e):
        seen = lib.parse(e["api"], e["stream"], e)
        other = next(v for v in clean.versions if v.startswith("synth@") and v != seen["version"])
        e.update(body=e["body"].replace(seen["version"], other), header=other)
        r.append(dict(kind="reference", key=key(other, e["messages"], e["tokens"]), text=seen["text"], logits=None))
    def lose(r, keep):
        h = sorted(clean.slices[clean.changes[-1]["listed"]["synth"]])[0]
        t = clean.ending - 20
        for d in [d for d in clean.donors if clean.kept(d, "donor", h, t, INF)][keep:]:
            t += 0.01  # The disks are looked at one after another.
            r.insert(next(i for i, e in enumerate(r) if e["t"] > t), dict(kind="disk", node=d, role="donor", t=t, came=[], went=[h], wrong=[]))
    def bloat(r):
        node, t = "d6", clean.ending - 10
        extra = [h for h in clean.size if not clean.has(node, "donor", h, t, INF)]
        r.insert(next(i for i, e in enumerate(r) if e["t"] > t), dict(kind="disk", node=node, role="donor", t=t, came=extra, went=[], wrong=[]))
        r.append(dict(kind="disk", node=node, role="donor", t=r[-1]["t"] + 9, came=[], went=[], wrong=[]))
    def inject(r, node, what, a, b, **more):
        """Adds a fault in the calm at the end."""
        r += [dict(kind="fault", node=node, what=what, t=a, **more), dict(kind="mended", node=node, what=what, t=b, **more)]
        if more.get("way") == "ban":
            r.append(dict(kind="shut out", node=node, began=a, t=b - 0.001, catalog=clean.changes[-1]["catalog"], announced=True, health=[503, ""]))
        r.sort(key=lambda e: e["t"])
    def no_holder_with(r, what):
        fail(e := turn(r), 503, "no reachable holder of slice 1 (dense weights)")
        e.update(began=e["t"] - 60)
        for node in ["host"] + clean.donors:
            inject(r, node, what, clean.of["calm"][0]["t"] + 1, e["t"] + 1)
    def interim(r):
        """An interim catalogue that lists a version of which the donors have few copies."""
        e, last = find(r, "status", lambda e: calm(e) and e["got"]), clean.changes[-1]
        unheld = lambda h: not any(clean.has(d, "donor", h, e["began"] - 16, e["t"]) for d in clean.donors)
        scarce = next(v for v in clean.versions if v.startswith("synth@") and any(map(unheld, clean.slices[v])))
        e["got"]["catalog_version"] += 1
        r.append(dict(last, kind="interim", began=e["t"], t=e["t"], catalog=e["got"]["catalog_version"], listed=dict(last["listed"], synth=scarce)))
    def leave_with_two(r):
        """A small donor leaves in the calm, with a slice that only one other donor has."""
        t, h = clean.ending - 4, sorted(clean.slices[clean.changes[-1]["listed"]["synth"]])[0]
        r[:] = [e for e in r if e["kind"] not in ("fault", "mended", "shut out", "let in", "cap")]
        for e in r:
            if e["kind"] == "disk" and e["role"] == "donor":
                e.update(came=[x for x in e["came"] if x != h], went=[x for x in e["went"] if x != h])
            elif e["kind"] == "node" and e["node"] == "d0":
                e["settings"]["disk"] = "500MB"
        r += [dict(kind="disk", node=d, role="donor", t=clean.zero, came=[h], went=[], wrong=[]) for d in ("d2", "d3")]
        r.append(dict(kind="command", node="d2", args=["leave"], began=t, t=t + 1, code=0, out="", said=""))
        r.sort(key=lambda e: e["t"])
    def lose_retired(r):
        """Every holder of a retired slice deletes it in the calm, with no discard."""
        t, listed = clean.ending - 5, set().union(*[clean.slices[v] for c in clean.listings(clean.ending - 60, INF) for v in c["listed"].values()])
        h = next(h for h in clean.size if h not in listed and any(clean.kept(d, "donor", h, t, INF) for d in clean.donors))
        r += [dict(kind="disk", node=d, role="donor", t=t + i / 100, came=[], went=[h], wrong=[]) for i, d in enumerate(clean.donors) if clean.kept(d, "donor", h, t, INF)]
        r.sort(key=lambda e: e["t"])
        for e in r:
            e.pop("discards", None)
        r[:] = [e for e in r if e["kind"] != "file" or h not in clean.slices[e["version"]]]
    def shed_without_the_seed(r):
        """In a swarm that trusts no donor, one deletes a spare copy while the seed is away."""
        find(r, "trust").update(trust="default")
        inject(r, "host", "freeze", clean.ending - 55, clean.ending - 1)
        lose(r, 3)
    def refuse(r):
        e = find(r, "turn", lambda e: calm(e) and e["node"] != "c5" and e["api"] == "openai" and len(e["messages"]) == 3 and len(e["messages"][1]["content"]) > 16 and lib.parse(e["api"], e["stream"], e)["done"])
        own = lib.parse(e["api"], e["stream"], e)["version"]
        other = next(v for v in clean.versions if v != own and v.split("@")[0] == own.split("@")[0])
        fail(e, 400, f"this conversation may have begun with another version: {own} or {other}".replace("@", "~"))
    status = lambda r: find(r, "status", lambda e: calm(e) and e["got"])["got"]["models"][0]
    ran = lambda r, what, test=lambda e: True: find(r, "command", lambda e: e["args"][0] == what and e["code"] == 0 and test(e))
    forgeries = [
        ("A2 B1", "one letter more in a reply", lambda r: (e := turn(r)).update(body=e["body"].replace('"content":"', '"content":"x'))),
        ("A2 B1 F7", "run prints a newline more", lambda r: (e := ran(r, "run")).update(out=e["out"] + "\n")),
        ("A1 B3", "other logits", lambda r: (e := find(r, "log", lambda e: e["logits"])).update(logits=[(t, "0") for t, _ in e["logits"]])),
        ("B7 newest", "a right reply of an old version", lambda r: other_version(r, turn(r))),
        ("B7 keeps", "a second turn by another version", lambda r: other_version(r, find(r, "turn", lambda e: calm(e) and e["model"] == "synth" and len(e["messages"]) > 1 and lib.parse(e["api"], e["stream"], e)["done"]))),
        ("B11", "no header", lambda r: turn(r).update(header=None)),
        ("E1 turns", "an error in calm", lambda r: fail(turn(r), 503, "something")),
        ("E1 turns", "no holder, with the seed in reach", lambda r: (fail(e := turn(r), 503, "no reachable holder of slice 1 (dense weights)"), e.update(began=e["t"] - 60))),
        ("A3", "a cut connection", lambda r: turn(r).update(status=None, body="", broke="ConnectionResetError")),
        ("F3", "a 500", lambda r: fail(turn(r), 500, "something")),
        ("F5", "long silence", lambda r: (turn(r).update(silence=200), [e.update(stolen=0) for e in r if e["kind"] == "machine"])),
        ("C18", "another file exported", lambda r: ran(r, "export", lambda e: "--move" not in e["args"]).update(sha="0")),
        ("A4 C2", "no chat alone", lambda r: ran(r, "run", lambda e: e["began"] > clean.ending and e["node"] == "r1").update(code=1, out="")),
        ("A1 B4 C12", "a wrong slice", lambda r: (e := find(r, "disk", lambda e: e["came"])).update(wrong=e["came"][:1])),
        ("C12", "a donor over its cap", bloat),
        ("D8 C14", "evictions down to two copies", lambda r: lose(r, 2)),
        ("D17 D18 last", "a retired slice's last copy deleted", lose_retired),
        ("A13 anchors", "a deletion on strangers' word", shed_without_the_seed),
        ("A6 A8 at the end", "two copies at the end", lambda r: lose(r, 2)),
        ("A5 D1 D2 D12 D14", "status counts a copy more of each slice", lambda r: (m := status(r)).update(by_copies=[0] + m["by_copies"])),
        ("A5 D1 D2 D12 D14", "status counts a banned donor", lambda r: inject(r, "d0", "cut", clean.ending - 30, clean.ending - 1, way="ban")),
        ("A5 D1 D2 D12 D14", "status counts copies of an interim catalogue's version that nobody has", interim),
        ("B11", "confirmed for a revoked chatter", lambda r: inject(r, "c0", "cut", clean.of["calm"][0]["t"] + 1, clean.ending - 1, way="ban")),
        ("E1 turns", "no holder, with the holders' disks only frozen", lambda r: no_holder_with(r, "hang")),
        ("D17: did not hand a slice on", "leave with an heir at hand", leave_with_two),
        ("B7 refusal", "a refusal on a machine that is not private", refuse),
        ("D13 F11", "healthy at once", lambda r: find(r, "health", lambda e: e["status"] == 503).update(status=200)),
        ("C5 power", "a slice lost in a power cut", lambda r: find(r, "hurt", lambda e: not e["eio"]).update(lost=["x"])),
        ("E7", "an old catalogue", lambda r: find(r, "final").update(metrics=[["catalog_version", "", "1"]])),
        ("E1 C5 processes", "an exit", lambda r: r.append(dict(kind="exit", node="d1", t=clean.zero, said=""))),
    ]
    if clean.of["asked for staged"]:
        never = clean.changes[-1]["staged"]["synth"]
        asked = lambda r: find(r, "asked for staged", lambda e: e["version"] == never and e["status"])
        forgeries += [("G24", "a staged version answers", lambda r: asked(r).update(text="x")),
                      ("G24", "a staged version is listed", lambda r: asked(r).update(lists=[[200, never]]))]
    if "m0" in clean.nodes:
        forgeries += [("D24", "a mirror that keeps nothing", lambda r: [e.update(came=[], went=[]) for e in r if e["kind"] == "disk" and e["node"] == "m0"])]
    if clean.of["lan"]:
        forgeries += [("H17", "a private chatter announces itself", lambda r: find(r, "lan", lambda e: e["node"] == "c5").update(sent=100)),
                      ("E18", "the LAN carries only announcements", lambda r: find(r, "lan", lambda e: e["node"] == "d1").update(sent=2000))]
    if clean.of["contexts"]:
        forgeries += [("H18", "a private chatter saves a context", lambda r: find(r, "contexts", lambda e: e["node"] == "c5").update(sizes=[1]))]
    if clean.checks["C26"]:
        forgeries += [("C26", "another file after a move", lambda r: ran(r, "export", lambda e: "--move" in e["args"]).update(sha="0")),
                      ("C26", "no chat after a move", lambda r: ran(r, "run", lambda e: e.get("moved")).update(code=1, out=""))]
    count = lambda judge, promise: sum(len(found) for (p, kind), found in judge.breaches.items() if promise in (p, f"{p}: {kind}"))
    missed = 0
    for promise, what, forge in forgeries:
        forged = json.loads(json.dumps(record))
        try:
            forge(forged)
        except StopIteration:
            missed += 1
            print(f"NOT TRIED, since the record has no such event: {what}", flush=True)
            continue
        caught = count(Judge(forged).run(), promise) > count(clean, promise)
        missed += not caught
        print(f"{'caught' if caught else 'MISSED'} by {promise}: {what}", flush=True)
    return bool(missed), f"{len(forgeries) - missed} of {len(forgeries)} forgeries caught"


if __name__ == "__main__":
    records = [[json.loads(line) for line in open(path)] for path in sys.argv[1:] if not path.startswith("--")]
    broken, line = doctor(records[0]) if "--doctor" in sys.argv else report(*records)
    print(line)
    sys.exit(int(broken))
