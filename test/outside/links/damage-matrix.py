#!/usr/bin/env python3
"""Each file of a volunteer's folder is emptied, garbled or deleted, or its disk is full, out of inodes or read-only, during one command. Chats must still work offline."""
from lib import *


def test():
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
    sh = lambda c: subprocess.run(c, shell=True, capture_output=True)
    t, bad, count = path("t"), 0, 0
    faults = [(f"{how} {f[len(n.dir):]}", c.format(f), "") for f in files if os.path.isfile(f) for how, c in (("empty", ": > {}"), ("garbled", "printf xxxxxxxx | dd conv=notrunc of={}"), ("deleted", "rm {}"))]
    whole = [("full", f"mount -o remount,size=20m {t}; cat /dev/zero > {t}/fill", f"rm {t}/fill; mount -o remount,size=300m {t}"),
             ("no inodes", f"mount -o remount,nr_inodes=3000 {t}; mkdir {t}/fill; cd {t}/fill; seq 3000 | xargs touch", f"rm -r {t}/fill"),
             ("read-only", f"mount -o remount,ro {t}", f"mount -o remount,rw {t}")]
    for (name, on, off), (command, gone) in [(f, c) for f in whole for c in commands + [(["pause"], []), (["list"], [])]] + [(f, commands[i]) for f in faults for i in (3, 9)]:
        shutil.rmtree(n.dir), subprocess.run(["cp", "-a", path("t/base"), n.dir]), sh(on)
        done = n.do(*command, check=False)
        sh(off)
        wrong = ["panic"] * ("goroutine " in done.stderr)
        if "--offline" in command and (done.returncode or done.stdout != reference(c2, "hi", 2)):
            wrong.append(f"chat: {done.stderr[-200:]}")
        if off:
            print("  ", name, command[0], done.returncode, last(done)[:140] * bool(done.returncode))
        for model, source in wanted.items():
            if model not in gone:
                got = n.do("--join", (other if model in "ox" else operator).invite, "export", "--offline", model, path("out"), check=False)
                if got.returncode or open(path("out"), "rb").read() != open(source, "rb").read():
                    wrong.append(f"{model}: {last(got)[:130]}")
        if not os.path.exists(f"{n.dir}/chatter/private"):
            wrong.append("privacy ended")
        count += 1
        if wrong:
            bad += 1
            print(re.sub(r"([0-9a-f]{6})[0-9a-f]{20,}", r"\1", f"{name} {command[:2]} exit {done.returncode} {len(wrong)} {wrong[:2]}"))
    return bad, f"{bad} of {count} cases"


main(test)
