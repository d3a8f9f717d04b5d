"""Cuts a GGUF file into parts, as llama.cpp's gguf-split does."""
import struct

SIZES = {0: 1, 1: 1, 2: 2, 3: 2, 4: 4, 5: 4, 6: 4, 7: 1, 10: 8, 11: 8, 12: 8}


def read(path):
    """Returns the file's metadata entries and its tensors, each as (name, description, data)."""
    raw, at = open(path, "rb").read(), 24
    count, keys = struct.unpack_from("<QQ", raw, 8)

    def skip(at, kind):
        if kind == 8:
            return at + 8 + struct.unpack_from("<Q", raw, at)[0]
        if kind != 9:
            return at + SIZES[kind]
        kind, n = struct.unpack_from("<IQ", raw, at)
        at += 12
        for _ in range(n):
            at = skip(at, kind)
        return at

    entries, infos = [], []
    for _ in range(keys):
        value = skip(at, 8)
        end = skip(value + 4, struct.unpack_from("<I", raw, value)[0])
        entries.append(raw[at:end])
        at = end
    for _ in range(count):
        dims = skip(at, 8)
        end = dims + 8 + 8 * struct.unpack_from("<I", raw, dims)[0]
        infos.append((raw[at + 8:dims].decode(), raw[at:end], struct.unpack_from("<Q", raw, end)[0]))
        at = end + 8
    data = raw[at + -at % 32:]
    ends = [offset for _, _, offset in infos[1:]] + [len(data)]
    return entries, [(name, info, data[offset:end]) for (name, info, offset), end in zip(infos, ends)]


def write(prefix, entries, parts, total=None):
    """Writes one file for each list of tensors in parts, and returns their paths."""
    key = lambda name, kind, form, value: struct.pack("<Q", len(name)) + name + struct.pack("<I" + form, kind, value)
    pad, paths = lambda b: b + bytes(-len(b) % 32), []
    for i, tensors in enumerate(parts):
        keys = entries * (i == 0) + [key(b"split.no", 2, "H", i), key(b"split.count", 2, "H", len(parts)), key(b"split.tensors.count", 5, "i", total or sum(map(len, parts)))]
        head, data = b"GGUF" + struct.pack("<IQQ", 3, len(tensors), len(keys)) + b"".join(keys), b""
        for _, info, weights in tensors:
            head += info + struct.pack("<Q", len(data))
            data += pad(weights)
        paths.append(f"{prefix}-{i + 1:05}-of-{len(parts):05}.gguf")
        open(paths[-1], "wb").write(pad(head) + data)
    return paths
