"""strict.py RECORD: lists what check.py excuses, with the faults of the time, and makes a few further checks. It exits 1 on an alarm of its own."""
import json
import re
import sys
import check


class Strict(check.Check):
    def outcome(self, e, model, done, error, version=None, **more):
        before = self.notes.copy()
        super().outcome(e, model, done, error, version, **more)
        for why in self.notes - before:
            if "was stopped" not in why or re.search("kestrel:|slice|model", str(error)[-100:]):
                a, b = e["began"], e["t"]
                print(f"{why[14:]} | {e['node']} {a - self.zero:.0f}..{b - self.zero:.0f} {e.get('args', [model])[:2]} {self.story(e['node'], a - 5, b)} host {self.story('host', a - 30, b)} | {str(error).strip()[-200:]!r}")

    def further(self):
        self.broken.clear()
        fresh = [e for e in self.of["turn"] if e["seen"]["version"] and e["model"].isalpha() and not any(m["role"] == "assistant" for m in e["messages"])]
        def listing(e):
            return [i for i, c in enumerate(self.of["operator"]) if c["began"] <= e["t"] and c["listed"].get(e["model"]) == e["seen"]["version"]]
        for e in fresh:  # Whatever the faults, a machine that keeps its disk never goes back to an earlier catalogue.
            wiped = max([x["t"] for x in self.of["tamper"] if x["node"] == e["node"] and x["t"] < e["t"]], default=0)
            floor = max([min(listing(x)) for x in fresh if x["node"] == e["node"] and wiped < x["began"] and x["t"] < e["began"]], default=0)
            self.need("B6", e["seen"]["label"].get("retired") or max(listing(e)) >= floor, "went back to an earlier catalogue", e, (e["seen"]["label"], self.story(e["node"], 0, e["t"])))
            if e["seen"]["label"]["confirmed"] and not e["seen"]["label"].get("retired"):
                floor = max([min(listing(x)) for x in fresh if x["t"] < e["began"] - 15], default=0)
                self.need("A12 B11", max(listing(e)) >= floor, "confirmed what another machine had known to be old for 15 s", e, (e["seen"]["label"], [self.story(n, e["began"] - 60, e["t"]) for n in (e["node"], *check.TRACKERS)]))
        for e in self.of["command"]:  # check.py lets these fail during any fault of their machine.
            if e["code"] not in (0, -9, -15) and e["args"][0] not in ("run", "pull", "export") and "in progress" not in e["said"]:
                print(f"other command | {e['node']} {e['began'] - self.zero:.0f}..{e['t'] - self.zero:.0f} {e['args'][:3]} {self.story(e['node'], e['began'] - 1, e['t'])} | {e['said'].strip()[-200:]!r}")
        print("checked:", {k: self.count[k] for k in ("B6", "A12 B11")})
        for (promise, what), cases in self.broken.items():
            print(f"BROKEN {promise}: {what} ({len(cases)})", *cases[:5], sep="\n    ")
        return bool(self.broken)


sys.exit(Strict([json.loads(line) for line in open(sys.argv[1]) if line.endswith("\n")]).run().further())
