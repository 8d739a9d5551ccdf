"""A real S3 server on loopback, with keys of its own. EPOCHAL_WEED names its program."""
import itertools
import json
import os
import pathlib
import subprocess
import urllib.request

from rig import until


class Seaweed:
    def __init__(self, folder, port):
        """It takes eight ports."""
        self.folder, self.port, self.program = folder, port, os.path.abspath(os.environ["EPOCHAL_WEED"])
        self.s3_port = port + 6
        self.endpoint = f"http://127.0.0.1:{self.s3_port}"
        keys = [{"accessKey": "tester", "secretKey": "not-a-real-secret"}]
        identity = {"name": "tester", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}
        pathlib.Path(folder, "keys.json").write_text(json.dumps({"identities": [identity]}))
        self.clients = pathlib.Path(folder, "clients.toml")
        self.clients.write_text(f"[default]\nendpoint = '{self.endpoint}'\naccess_key = 'tester'\nsecret_key = 'not-a-real-secret'\n")

    def start(self):
        flags = ["-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3", "-s3.config=keys.json"]
        flags += ["-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=40", "-volume.minFreeSpace=10MiB"]
        for part, port in zip(["master", "volume", "filer", "s3"], itertools.count(self.port, 2)):
            flags += [f"-{part}.port={port}", f"-{part}.port.grpc={port + 1}"]
        flags += [f"-{part}.localSocket={self.folder}/{part}.sock" for part in ["filer", "s3"]]
        self.process = subprocess.Popen([self.program, "server", *flags], cwd=self.folder, env={}, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT)
        assert until(self.serves, 120), "SeaweedFS does not serve"

    def serves(self):
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{self.endpoint}/status", timeout=5)
        except OSError:
            return False

    def make_bucket(self):
        master, filer = [f"127.0.0.1:{port}.{port + 1}" for port in [self.port, self.port + 4]]
        shell = [self.program, "shell", "-master", master, "-filer", filer]
        subprocess.run(shell, input=b"s3.bucket.create -name backups\n", cwd=self.folder, env={}, capture_output=True, check=True)

    def kill(self):
        self.process.kill()
        self.process.wait()
