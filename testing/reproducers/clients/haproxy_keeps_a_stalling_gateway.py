#!/usr/bin/env python3
"""A gateway that is stopped for 20 ms in every 100 stays ready, so HAProxy keeps sending it requests, and it is its clients' whole tail.

docs/deploying.md, A load balancer: such a gateway fails the check while the others are well. HAProxy runs deploy/haproxy.cfg,
with this cluster's addresses and files. Control: without stalls, all three gateways get requests. Needs `haproxy`.
"""
import collections
import pathlib
import re
import ssl
import threading

from rig import *


def start_haproxy(cluster, port):
    own = pathlib.Path(SECRETS, "hosts/127.0.0.1")
    (own / "balancer.pem").write_text((own / "node.pem").read_text() + (own / "node.key").read_text())
    text = (pathlib.Path(__file__).resolve().parents[3] / "deploy/haproxy.cfg").read_text()
    text = text.replace("/etc/haproxy", str(own)).replace("bind :9200", f"bind 127.0.0.1:{port}")
    text = re.sub(r"server (\w1) \S+", lambda it: f"server {it[1]} {cluster.nodes()[it[1]]['url'].split('//')[1]}", text)
    (own / "haproxy.cfg").write_text(text)
    return subprocess.Popen(["haproxy", "-db", "-f", own / "haproxy.cfg"])


def stall(pid, is_over):
    while not is_over.wait(0.08):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.02)
        os.kill(pid, signal.SIGCONT)


def body(cluster):
    context = ssl.create_default_context(cafile=f"{SECRETS}/ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    key = pathlib.Path(os.environ["EPOCHAL_KEY_FILE"]).read_text().strip()
    link = http.client.HTTPSConnection("127.0.0.1", cluster.port + 20, timeout=20, context=context)

    def send(method, path, text=None):
        link.request(method, path, text, {"Authorization": f"Bearer {key}", "Content-Type": "application/json"})
        reply = link.getresponse()
        assert reply.status in (200, 201), (reply.status, reply.read())
        return json.load(reply)

    def look():
        """Who answers, and the p99 of searches in ms."""
        names, times = collections.Counter(send("GET", "/")["name"] for _ in range(30)), []
        for _ in range(300):
            time.sleep(0.005)
            began = time.time()
            assert send("GET", "/shop/_search")["hits"]["total"]["value"] == 1
            times.append(1000 * (time.time() - began))
        say(dict(names), f"with a p99 of {sorted(times)[296]:.1f} ms")
        return set(names)

    haproxy, is_over = start_haproxy(cluster, link.port), threading.Event()
    try:
        time.sleep(2)
        send("PUT", "/shop/_doc/1", '{"n": 1}')
        assert until(lambda: look() == {"a1", "b1", "c1"}, 20), "the control failed"
        threading.Thread(target=stall, args=(cluster.pid("a1"), is_over)).start()
        if not until(lambda: look() == {"b1", "c1"}, 20):
            return "HAProxy goes on using the gateway that stalls"
        is_over.set()
        if not until(lambda: look() == {"a1", "b1", "c1"}, 30):
            return "the gateway does not come back"
    finally:
        is_over.set()
        haproxy.kill()


with tempfile.TemporaryDirectory() as folder:
    SECRETS = f"{folder}/secrets"
    if subprocess.run([sys.argv[1], "secrets", "--dir", SECRETS, "--hosts", "127.0.0.1"], capture_output=True).returncode:
        sys.exit(2)
    os.environ.update(EPOCHAL_CA=f"{SECRETS}/ca.pem", EPOCHAL_KEY_FILE=f"{SECRETS}/keys/admin.key")
    Cluster(15640, "--memory", "1G", "--secrets", f"{SECRETS}/hosts/127.0.0.1").attack(body)
