"""`publish https://...` is redirected to plain HTTP. Are bytes from that unprotected hop signed, and is HF_TOKEN sent over it (H15)?

--control has the HTTPS server answer by itself."""
from lib import *


def check():
    site = Site()
    os.makedirs(f"{site.root}/api/models/o/r/revision")
    os.makedirs(f"{site.root}/o/r/resolve/abcd")
    with open(f"{site.root}/api/models/o/r/revision/abcd", "w") as f:
        json.dump({"siblings": [{"rfilename": "m.gguf"}]}, f)
    shutil.copy(FLEDGLING, f"{site.root}/o/r/resolve/abcd/m.gguf")
    site.start("add_header X-Repo-Commit abcd;" + ("" if CONTROL else f"return 302 {site.http}$request_uri;"))
    operator, _ = swarm()
    by_url = operator.do("publish", f"{site.https}/o/r/resolve/abcd/m.gguf", "--name", "a", check=False)
    signed = sum(int(r[2]) for r in site.requests() if r[0] == "http") if by_url.returncode == 0 else 0
    os.environ.update(HF_ENDPOINT=site.https, HF_TOKEN="hf_secret")
    by_hub = operator.do("publish", "hf:o/r@abcd", "--name", "b", check=False)
    assert not CONTROL or by_url.returncode == by_hub.returncode == 0, by_url.stderr + by_hub.stderr
    leaks = sum(r[0] == "http" and "hf_secret" in r for r in site.requests())
    return bool(signed or leaks), f"{signed} bytes that came by plain HTTP were signed, and the token was in {leaks} plain requests to another server"


main(check)
