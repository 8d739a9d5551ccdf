#!/usr/bin/env python3
"""A release that was installed with `found=true` founds an empty cluster when its volumes are lost, and that looks well.

Promised (docs/kubernetes.md): "Nodes with empty volumes never start a cluster by themselves".
Cause: the chart gave the seeds `--found` at every start, until somebody upgraded the release with `found=false`.
This plays Kubernetes, with the pods on loopback: a StatefulSet's pod is started again, and a Job that has completed is not. It needs
PyYAML, and `helm` or its path in HELM. CHART names another chart. The control is the first start, which must found a cluster.
"""
import re
from pathlib import Path

import yaml
from founded_once import *

CHART = os.environ.get("CHART", Path(__file__).resolve().parents[3] / "deploy/helm/epochal")
VALUES = "image.repository=epochal,zones.a=x,zones.b=y,zones.c=z,security.insecure=true,defaults.memory=1G,found=true"


def body(nodes):
    rendered = subprocess.run([os.environ.get("HELM", "helm"), "template", "e", CHART, "--kube-version=1.30.0", "--set", VALUES], check=True, stdout=subprocess.PIPE).stdout
    objects = [it for it in yaml.safe_load_all(rendered) if it]
    maps = {it["metadata"]["name"]: it["data"] for it in objects if it["kind"] == "ConfigMap"}

    def run(workload):
        pod = workload["metadata"]["name"] + "-0"
        zone, [container] = pod[-3], workload["spec"]["template"]["spec"]["containers"]
        words = " ".join(container["args"]).replace("$(POD)", pod)
        words = re.sub(r"e-seed-(.)-0\.[\w.-]+:9300", lambda it: nodes.address(it[1]), words)
        if workload["kind"] == "StatefulSet":
            words = words.replace("0.0.0.0:9300", nodes.address(zone)).replace("0.0.0.0:9200", nodes.http(zone)).replace("/data/node", nodes.data(zone))
        keys = {it["name"]: it.get("valueFrom", {}).get("configMapKeyRef") for it in container["env"]}
        return nodes.run(words.split(), {name: maps[key["name"]][key["key"]] for name, key in keys.items() if key})

    jobs = [run(it) for it in objects if it["kind"] == "Job"]

    def start():
        for it in objects:
            if it["kind"] == "StatefulSet" and it["spec"]["replicas"]:
                run(it)

    def await_jobs():
        assert all(job.wait(30) == 0 for job in jobs), "a Job has failed"

    return nodes.lose_all_disks(start, await_jobs)


Nodes(13100).attack(body)
