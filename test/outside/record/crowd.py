"""crowd.py SEED SECONDS RECORD [more.py's flags]: more.py with crowds of chats on small caches, and donors that give up their disks amid faults.

Bursts of six chats, on one model or several, meet a cache that is lowered under them. Three donors at a time leave or lower `disk`,
and are then killed, frozen or lose power half-way, while the seed may be cut off. check.py and strict.py judge RECORD."""
import contextlib
import os
import random
import signal
import time
import kit
import load
import more
from kit import net, user
from load import SEED, over, thread


class Run(more.Run):
    def burst(self, n, rng):
        models = rng.choice([[rng.choice(load.NAMES)], load.NAMES, ("fl", "ag")])
        chats = [thread(self.turn, n, rng.choice(models), [user(self.prompt(rng))], rng.choice([3, 12]), rng.choice(kit.APIS), True, f"burst{rng.random()}", rng.choice([None] * 4 + [700]), dict(think=False)) for _ in range(6)]
        for t in chats:
            t.join()

    def ebb(self, n, rng, seconds):
        """Leaves, or lowers `disk`, and is struck before that is done."""
        leaving, blow = rng.random() < 0.6, rng.choice(["kill", "freeze"] + ["power"] * 2 * bool(n.disk))
        with self.fault(n, "restart", disk="same", how=blow, way="leave", leaving=leaving):
            n.open.clear()
            n.up = False
            asked = thread(self.command, n, *["leave"] if leaving else ["config", "disk", "2MB"])
            time.sleep(rng.choice([0.3, 1, 2, 4, 8]))
            def send(which):
                for child in list(n.commands) + [n.process]:
                    with contextlib.suppress(OSError):
                        child.poll() is None and os.killpg(child.pid, which)
            send(signal.SIGSTOP)
            if blow == "freeze":
                over.wait(seconds)
                send(signal.SIGCONT)
                time.sleep(6)
            with n.mounted if blow == "power" else contextlib.nullcontext():
                blow == "power" and n.disk.lose_power()
                send(signal.SIGKILL), n.process.wait(), asked.join()
                net.wait_for("commands to end", lambda: not [c.kill() for c in list(n.commands)], 60)
                blow == "power" and n.disk.remount()
            self.configure(n)
            self.start(n, "donate", "--disk", n.settings["disk"])
            n.up = False
            n.stop(signal.SIGTERM)
            self.start(n, "donate")
            n.open.set()

    def blow(self, seconds):
        end = time.time() + seconds
        def crowds(n):
            rng = random.Random(f"{SEED}crowd{n.name}")
            while time.time() < end - 15:
                n.open.is_set() and self.burst(n, rng)
                time.sleep(3)
        def exodus():
            rng = random.Random(f"{SEED}exodus")
            while time.sleep(rng.uniform(10, 25)) or time.time() < end - 15:
                for n in rng.sample(self.donors, 3):
                    self.strike(n, self.ebb, rng.choice([3, 12, 35]))
                self.strike(rng.choice(self.servers[7:]), self.cache, 10)
                if rng.random() < 0.4:
                    time.sleep(rng.random() * 2)
                    self.strike(self.host, self.cut, 15, way="both")
        threads = [thread(crowds, n) for n in self.servers[7:]] + [thread(exodus)]
        super().blow(seconds)
        for t in threads + self.faults:
            t.join()


if __name__ == "__main__":
    load.Run = Run
    kit.main(load.script)
