"""An operator sets a limit by a variable, in a form that cannot be read. `publish URL` must not take that for no limit.
--control writes the same values in config.toml."""
from kits.chatter import Web, small
from lib import CONTROL, Node, main


def scenario():
    web, seen = Web(small("m", 1)), {}
    for name, value in ("offline", "yes"), ("monthly-cap", "1 meg"), ("max-download", "5"):
        operator = Node(name)
        operator.do("init", f"127.0.0.1:{operator.port}")
        if CONTROL:
            with open(f"{operator.dir}/config.toml", "a") as f:
                f.write(f'{name} = "{value}"\n')
        else:
            operator.command = ["env", f"KESTREL_{name.upper().replace('-', '_')}={value}", *operator.command]
        web.sent = 0
        seen[name] = operator.do("publish", web.url, "--name", "m", check=False).returncode, web.sent
    return any(sent for _, sent in seen.values()), "; ".join(f"under {name}, publish exits {status} after {sent / 1e6:.1f} MB" for name, (status, sent) in seen.items())


main(scenario)
