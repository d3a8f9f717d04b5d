"""A home network whose router answers UPnP. All of it is inside this script's own network namespace."""
import socket
from lib import *

LAN, GATEWAY, PUBLIC = "192.168.77.2", "192.168.77.1", "203.0.113.7"
SERVICE = "urn:schemas-upnp-org:service:%s:1"


class Router:
    def __init__(self, services=("WANIPConnection",), idle=()):
        """The services in idle are listed, but have no connection, as on a router that can use either PPPoE or DHCP."""
        for command in ("link add home type veth peer name router", f"addr add {LAN}/24 dev home", f"addr add {GATEWAY}/32 dev lo",
                        "link set home up", "link set router up", "route add default dev home"):
            subprocess.run(["ip", *command.split()], check=True)
        self.public, self.table, self.failures, self.services, self.idle = PUBLIC, {}, 0, services, idle
        router = self

        class Handler(http.server.BaseHTTPRequestHandler):
            log_message = lambda *_: None

            def reply(self, code, text):
                self.send_response(code)
                self.send_header("Content-Type", "text/xml")
                self.end_headers()
                self.wfile.write(text.encode())

            def do_GET(self):
                listed = "".join(f"<service><serviceType>{SERVICE % s}</serviceType><serviceId>{s}</serviceId><controlURL>/{s}</controlURL></service>" for s in services)
                self.reply(200, f'<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>{listed}</serviceList></device></root>')

            def do_POST(self):
                action = self.headers["SOAPACTION"].strip('"').split("#")[1]
                args = dict(re.findall(r"<New(\w+)>([^<]*)<", self.rfile.read(int(self.headers["Content-Length"])).decode()))
                answer = router.act(self.path[1:], action, args)
                if isinstance(answer, int):
                    code, body = 500, f"<s:Fault><faultcode>s:Client</faultcode><faultstring>UPnPError</faultstring><detail><UPnPError><errorCode>{answer}</errorCode></UPnPError></detail></s:Fault>"
                else:
                    code, body = 200, f'<u:{action}Response xmlns:u="{SERVICE % self.path[1:]}">{answer}</u:{action}Response>'
                self.reply(code, f'<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>{body}</s:Body></s:Envelope>')

        self.web = http.server.ThreadingHTTPServer((GATEWAY, 0), Handler)
        for task in (self.web.serve_forever, self.answer_searches):
            threading.Thread(target=task, daemon=True).start()

    def answer_searches(self):
        s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        s.bind(("", 1900))
        s.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.255.255.250") + socket.inet_aton(LAN))
        while True:
            search, caller = s.recvfrom(2000)
            for name in self.services:
                if (SERVICE % name).encode() in search:
                    s.sendto(f"HTTP/1.1 200 OK\r\nST: {SERVICE % name}\r\nUSN: uuid:1::{name}\r\nLOCATION: http://{GATEWAY}:{self.web.server_port}/\r\n\r\n".encode(), caller)

    def act(self, service, action, args):
        key = (args.get("Protocol"), int(args.get("ExternalPort", 0)))
        if action == "GetExternalIPAddress":
            return f"<NewExternalIPAddress>{'0.0.0.0' if service in self.idle else self.public}</NewExternalIPAddress>"
        if action == "GetStatusInfo":
            return f"<NewConnectionStatus>{'Disconnected' if service in self.idle else 'Connected'}</NewConnectionStatus><NewLastConnectionError>ERROR_NONE</NewLastConnectionError><NewUptime>1</NewUptime>"
        if service in self.idle:
            return 501
        if action == "DeletePortMapping":
            self.table.pop(key, None)
        elif action != "AddPortMapping":
            return 401
        elif self.failures and key == self.failing:
            self.failures -= 1
            return 501  # ActionFailed
        elif self.forwards(*key) not in (None, args["InternalClient"]):
            return 718  # ConflictInMappingEntry
        else:
            self.table[key] = (args["InternalClient"], time.time() + (int(args["LeaseDuration"]) or 1e9))
        return ""

    def forwards(self, protocol, port):
        client, until = self.table.get((protocol, port), (None, 0))
        return client if until > time.time() else None


def share(op, *args):
    """Starts `share`, and returns the address in its link."""
    op.process = op.spawn("share", *args, "--listen", f":{op.port}", "--json")
    line = op.process.stdout.readline()
    if not line:
        raise SetUp(f"share did not start: {last(op.log())}")
    return json.loads(line)["link"].split("/")[2]
