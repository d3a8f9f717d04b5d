"""An owner has saved `private`, quiet hours, a headroom and a monthly cap, and relaxes them for one `run LINK`.
They must still be saved afterwards. --control names the model without the link."""
import tomllib
from kits.chatter import member, small
from lib import CONTROL, Host, main


def scenario():
    host = Host(small("m", 1)).host()
    user = member("user", host)
    user.do("pull", "--all", "m")
    limits = {"private": "true", "quiet-hours": "01:00-02:00", "headroom": "100MB", "monthly-cap": "50MB"}
    for name, value in limits.items():
        user.do("config", name, value)
    user.chat(*[host.invite] * (not CONTROL), "m", "--private=false", "--quiet-hours=", "--headroom", "0", "--monthly-cap", "500GB")
    with open(f"{user.dir}/config.toml", "rb") as f:
        saved = tomllib.load(f)
    lifted = {name: saved.get(name) for name, value in limits.items() if saved.get(name) != value}
    return lifted, f"the saved limits that one chat has changed: {lifted}"


main(scenario)
