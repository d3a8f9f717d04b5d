#!/usr/bin/env python3
"""A swarm has 4,096 models, and one of them has no copy. A new donor must have copied it within D4's 50 s for an idle donor.

To save minutes, the other models are one file under many names, and the script signs them into the catalogue itself. It takes about three minutes.
The control has 64 models."""
import base64
import glob
import json
import shutil
import struct
import subprocess
import time
from lib import CONTROL, ROOT, main, need, say, wait
from kit import Operator, member, small, tiny


def blake3(data):
    """The hash of at most 1,024 bytes."""
    iv = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    quarters = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
    chain, blocks = iv, [data[at:at + 64] for at in range(0, len(data), 64)]
    for n, block in enumerate(blocks):
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        v = chain + iv[:4] + [0, 0, len(block), (n == 0) | 10 * (n == len(blocks) - 1)]
        for _ in range(7):
            for i, (a, b, c, d) in enumerate(quarters):
                for word, turns in zip(words[2 * i:], ((16, 12), (8, 7)), strict=False):
                    for x, y, z, more, turn in ((a, b, d, word, turns[0]), (c, d, b, 0, turns[1])):
                        v[x] = (v[x] + v[y] + more) & 0xFFFFFFFF
                        v[z] = ((v[z] ^ v[x]) >> turn | (v[z] ^ v[x]) << 32 - turn) & 0xFFFFFFFF
            words = [words[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        chain = [v[i] ^ v[i + 8] for i in range(8)]
    return struct.pack("<8I", *chain).hex()


def add_fillers(op, count):
    """Does what publishing the model `t0000` under that many more names would."""
    catalogue, folder = op.catalogue("operator"), f"{op.dir}/operator"
    first = catalogue["models"][0]
    raw = open(f"{folder}/models/{first['manifest']}.manifest", "rb").read()
    for i in range(1, count + 1):
        manifest = raw.replace(b'"t0000"', b'"t%04d"' % i, 1)
        version = blake3(manifest)
        open(f"{folder}/models/{version}.manifest", "wb").write(manifest)
        for suffix in ("chunks", "files"):
            shutil.copy(f"{folder}/models/{first['manifest']}.{suffix}", f"{folder}/models/{version}.{suffix}")
        catalogue["models"].append(first | dict(name=f"t{i:04d}", manifest=version))
    envelope, body = json.load(open(f"{folder}/catalog.json")), json.dumps(catalogue, separators=(",", ":")).encode()
    kind = envelope["payloadType"].encode()
    open(f"{ROOT}/unsigned", "wb").write(b"DSSEv1 %d %s %d %s" % (len(kind), kind, len(body), body))
    signature = subprocess.check_output(["openssl", "pkeyutl", "-sign", "-rawin", "-in", f"{ROOT}/unsigned", "-inkey", *glob.glob(f"{folder}/signing-*")])
    envelope["payload"], envelope["signatures"][0]["sig"] = (base64.b64encode(x).decode() for x in (body, signature))
    for name in ("catalog.json", "catalog.spare"):
        json.dump(envelope, open(f"{folder}/{name}", "w"))


def scenario():
    op, count = Operator(), 64 if CONTROL else 4096
    op.publish(tiny("filler", 9), "t0000")
    add_fillers(op, count - 2)
    op.publish(small("last", 1))
    op.host("--new-swarm")
    need(lambda: len(glob.glob(f"{op.dir}/tracker/library/*.manifest")) == count, 30 if CONTROL else 400, "the tracker to get the manifests")
    say("the tracker has every manifest")
    donor, began = member("donor", op.invite).donate("50MB"), time.time()
    done = wait(lambda: sum("-20000-" in name for name in donor.slices()) >= 128, 240, 1)
    took, cpu = time.time() - began, sum(map(int, open(f"/proc/{donor.process.pid}/stat").read().split()[13:15])) / 100
    return took > 50, f"the donor {'had' if done else 'lacked'} the model after {took:.0f} s, and {cpu:.0f} s of CPU"


main(scenario)
