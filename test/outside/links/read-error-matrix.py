#!/usr/bin/env python3
"""read-error-matrix.py PART PARTS [write]: each file and folder of a volunteer's data folder fails with EIO during one command (by strace).
Afterwards, with the fault gone, everything that the command was not asked to remove must still work offline."""
from lib import *


def test():
    part, parts, writes = int(sys.argv[1]), int(sys.argv[2]), "write" in sys.argv
    a, b, c1, d, e, o = (generate(f"{n}.gguf", i + 1, 2, 4, "30kB") for i, n in enumerate("a b c1 d e o".split()))
    data = bytearray(open(c1, "rb").read())
    data[-100] ^= 1
    open(c2 := path("c2.gguf"), "wb").write(data)
    operator, other = swarm(a=a, b=b, c=c1, d=d, e=e, twin=a), swarm("other", o=o, x=b)
    tmpfs("t", "300m")
    n = Node("t/n", other.invite)
    n.do("config", "headroom", "1MB"), n.do("config", "max-upload", "5Mbit"), n.do("config", "monthly-cap", "5GB")
    n.do("pull", "--all", "o"), n.do("pull", "--all", "x"), n.do("join", operator.invite)
    for m in "a", "twin", "c":
        n.do("pull", "--all", m)
    n.do("import", "d", d)
    old = "c@" + next(m["version"] for m in n.models() if m["name"] == "c")
    operator.do("publish", c2, "--name", "c"), time.sleep(2)
    n.do("pull", "--all", "c"), n.do("pull", "--all", "b")
    need(n.chat(e, "--private", model="e", tokens=1) == "right", "a private chat")
    subprocess.run(["cp", "-a", n.dir, path("t/base")])
    wanted = {"a": a, "twin": a, "b": b, old: c1, "c": c2, "d": d, "o": o, "x": b}
    commands = [(["run", "e", "hi", "--max-tokens", "2"], []), (["rm", "twin"], ["twin"]), (["rm", "b"], ["b"]), (["rm", "--withdrawn"], [old]), (["rm", old], [old]),
                (["config", "cache", "50MB"], []), (["import", "e", e], []), (["join", other.invite], []), (["export", "a", path("t/a.out")], []), (["run", "c", "hi", "--offline", "--max-tokens", "2"], [])]
    files = [os.path.join(r, f) for r, ds, fs in os.walk(n.dir) for f in ds + fs if not re.search(r"^[0-9a-f]{64}-\d+-\d+$|lock$|^format", f) and not r.endswith("owned")]
    calls = "write,pwrite64,fsync,renameat,unlinkat" if writes else "read,pread64,getdents64"
    cases = [(f, c, k) for f in files for c in commands for k in (calls, "openat,newfstatat")][part::parts]
    print(len(cases), "cases")
    bad = 0
    for file, (command, gone), kind in cases:
        shutil.rmtree(n.dir), subprocess.run(["cp", "-a", path("t/base"), n.dir])
        done = subprocess.run(["strace", "-f", "--seccomp-bpf", "-o", path("trace"), "-P", file, "-e", f"trace={kind}", "-e", f"inject={kind}:error=EIO", *n.command, *command,
                               *["--patience", "2s"] * (command[0] in ("run", "export"))], capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if "INJECTED" not in open(path("trace")).read():
            continue
        wrong = [f"panic"] * ("goroutine " in done.stderr)
        if "--offline" in command and not done.returncode and done.stdout != reference(c2, "hi", 2):
            wrong.append(f"another reply: {done.stderr[-200:]}")
        if not all(w in open(f"{n.dir}/config.toml").read() for w in ("headroom", "max-upload", "monthly-cap")):
            wrong.append("settings lost")
        for name, source in wanted.items():
            if name not in gone:
                got = n.do("--join", (other if name in "ox" else operator).invite, "export", "--offline", name, path("t/out"), check=False)
                if got.returncode or open(path("t/out"), "rb").read() != open(source, "rb").read():
                    wrong.append(f"{name}: {last(got)[:150]}")
        if not os.path.exists(f"{n.dir}/chatter/private"):
            wrong.append("privacy ended")
        if wrong:
            bad += 1
            print(file[len(n.dir):], kind, command[:2], "exit", done.returncode, wrong)
    return bad, f"{bad} of {len(cases)} cases"


main(test)
