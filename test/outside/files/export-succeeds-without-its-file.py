"""An export is replacing an older file. Meanwhile the data folder is copied, and `list` is run in the copy.
If the export succeeds, the file must be the model. --control leaves out the command in the copy."""
import glob
from kits.chatter import digest, member, sh, small
from lib import CONTROL, ROOT, Host, Node, SetUp, last, main, need


def scenario():
    model, out = small("m", 1), f"{ROOT}/out.gguf"
    user = member("user", Host(model).host())
    with open(out, "w") as older:  # An export replaces no other model.
        older.write("an older file")
    export = user.spawn("export", "m", out, "--max-download", "300kB/s")
    need(lambda: glob.glob(f"{out}.*.tmp"), 20, "the export to begin")
    copy = Node("copy")
    sh("sh", "-c", f"tar -C {user.dir} --exclude=slices -c . | tar -C {copy.dir} -x")
    if not CONTROL:
        copy.do("list", "--offline")
    if export.poll() is not None:
        raise SetUp("the export ended too soon")
    words = export.communicate(timeout=90)[0]
    right = digest(out) == digest(model)
    return export.returncode == 0 and not right, f"the export exits {export.returncode} ({last(user.log() + words)}), and the file is {'the model' if right else 'still the older one'}"


main(scenario)
