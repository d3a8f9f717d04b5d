"""A member allows 500 connections for one `run LINK`. The limit must be 100 again afterwards. --control names the model without the link."""
import os
import tomllib
from kits.chatter import member, small
from lib import CONTROL, Host, SetUp, main


def scenario():
    host = Host(small("m", 1)).host()
    user = member("user", host)
    if user.chat(*[host.invite] * (not CONTROL), "m", "--max-connections", "500").returncode:
        raise SetUp("the chat failed")
    path = f"{user.dir}/config.toml"
    saved = tomllib.loads(open(path).read()) if os.path.exists(path) else {}
    return "max-connections" in saved, f"the saved settings are {saved}"


main(scenario)
