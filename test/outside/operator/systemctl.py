#!/usr/bin/env python3
"""A stand-in for systemctl that runs the units in /etc/systemd/system. `reboot` stops them all, and starts the enabled ones."""
import glob, os, shlex, signal, subprocess, sys, time

UNITS, STATE = "/etc/systemd/system", "/run/systemd"
verb, unit = sys.argv[1], sys.argv[-1]


def marked(kind):
    return [os.path.basename(p)[:-len(kind) - 1] for p in glob.glob(f"{STATE}/*.{kind}")]


def pid(unit):
    try:
        number = int(open(f"{STATE}/{unit}.pid").read())
        return number if open(f"/proc/{number}/stat").read().split(") ")[1][0] != "Z" else None
    except OSError:
        return None


def start(unit):
    name, _, instance = unit.removesuffix(".service").partition("@")
    lines = open(f"{UNITS}/{name}{'@' * bool(instance)}.service").read().replace("%i", instance).replace("%S", "/var/lib").splitlines()
    keys = dict(line.split("=", 1) for line in lines if "=" in line and line[0] != "#")
    user = 0 if keys.get("User", "root") == "root" else 65534
    log = open(f"{STATE}/{unit}.log", "a")
    command = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups", *shlex.split(keys["ExecStart"].replace("%%", "%").replace("$$", "$"))]
    if keys.get("PrivateTmp") == "yes":  # /tmp is left alone, because the scripts keep their files there.
        command = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /var/tmp && exec "$@"', "sh", *command]
    p = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", env={"HOME": "/run", "PATH": os.environ["PATH"]}, start_new_session=True)
    open(f"{STATE}/{unit}.pid", "w").write(str(p.pid))


def stop(unit, how=signal.SIGTERM):
    if number := pid(unit):
        os.kill(number, how)
    while pid(unit):
        time.sleep(0.05)


if verb == "--version":
    print("systemd 252")
elif verb == "is-active":
    print("active" if pid(unit) else "inactive")
    sys.exit(0 if pid(unit) else 3)
elif verb == "list-unit-files":
    print(unit if os.path.exists(f"{UNITS}/{unit}") else "0 unit files listed.")
elif verb == "enable":
    open(f"{STATE}/{unit}.enabled", "w").close()
elif verb == "disable" and unit in marked("enabled"):
    os.remove(f"{STATE}/{unit}.enabled")
elif verb == "enabled":
    print(*marked("enabled"))
elif verb == "start" and not pid(unit):
    start(unit)
elif verb == "stop":
    stop(unit)
elif verb == "log":
    print(open(f"{STATE}/{unit}.log").read())
elif verb in ("reboot", "kill"):
    for each in marked("pid"):
        stop(each, signal.SIGTERM if verb == "reboot" else signal.SIGKILL)
    for each in marked("enabled") * (verb == "reboot"):
        start(each)
