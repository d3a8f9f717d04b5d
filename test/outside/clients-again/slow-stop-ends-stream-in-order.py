"""F4: if llama.cpp takes over 2 s to give up a reply, stopping serve ends the stream in order with no error, and behind nginx half a reply passes for a whole one.

The engine's process is paused for 4 s, as by a token that waits for the disk. --control leaves it running."""
from lib import *
import http.client, threading


def check():
    _, member = swarm(m=model(" word", loop=True))
    node = member().serve()
    request = urllib.request.Request(nginx(node, "1.0") + "/v1/chat/completions", json.dumps(dict(model="m", messages=[dict(role="user", content="Hi")], stream=True)).encode())
    with urllib.request.urlopen(request, timeout=60) as r:
        text = r.read(2000)
        if not CONTROL:
            engine = int(re.findall(r"llama.cpp is ready.*pid=(\d+)", node.log())[-1])
            os.kill(engine, signal.SIGSTOP)

            def wake():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(engine, signal.SIGCONT)
            threading.Timer(4, wake).start()
            time.sleep(0.3)
        node.process.terminate()
        try:
            text += r.read()
        except (http.client.IncompleteRead, ConnectionResetError):
            return False, "the client is cut off"
    last = text.decode().strip().split("\n\n")[-1]
    return '"error"' not in last, f"the body ended properly after {text.count(b'word')} words, and its last event is {last[:110]}"


main(check)
