"""One operator has saved `offline`, and another a monthly cap that is smaller than a web model. Each then writes a rate without a unit
in config.toml. Neither `publish URL` may succeed. --control gives the rate its unit."""
from kits.chatter import Web, small
from lib import CONTROL, Node, main


def scenario():
    web, seen = Web(small("m", 1)), {}
    for name, value in ("offline", "true"), ("monthly-cap", "1MB"):
        operator = Node(name)
        operator.do("init", f"127.0.0.1:{operator.port}")
        operator.do("config", "max-download", "2MB/s")
        operator.do("config", name, value)
        with open(f"{operator.dir}/config.toml", "a") as f:
            f.write('max-upload = "5Mbit"\n' if CONTROL else 'max-upload = "5"\n')
        web.sent = 0
        seen[name] = operator.do("publish", web.url, "--name", "m", check=False).returncode, web.sent
    return (any(status == 0 for status, _ in seen.values()) or seen["offline"][1] > 0,
            "; ".join(f"under {name}, publish exits {status} after {sent / 1e6:.1f} MB" for name, (status, sent) in seen.items()))


main(scenario)
