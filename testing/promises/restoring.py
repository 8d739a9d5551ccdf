"""A backup's way into a new cluster, and what an upgrade from a real older build must keep."""
import hashlib, json, subprocess, threading, time
import catalogue, faults
from client import Client, Gateways
from cluster import Cluster, until
from workloads import LATE, bulk, manifest_of, mapping, saved_documents, take_backup, without_items


def prepare_upgrade(cluster, client, folder):
    """The old build writes segments, makes a backup, and opens a pit that is searched until the run ends."""
    call = client.insist("open pit", "POST", "/shop/_search/point_in_time?keep_alive=20m", reads=True)
    bodies = [{**catalogue.search(client.random), "pit": {"id": call["answer"]["pit_id"], "keep_alive": "20m"}} for _ in range(12)]

    def search(reader):
        while not reader.is_told("stop"):
            reader.call("search", "POST", "/_search", reader.random.choice(bodies), indexes=["shop"], pinned=call["answer"]["epoch"])
            time.sleep(0.15)

    threading.Thread(target=search, args=(client.another(100),), daemon=True).start()
    assert until(lambda: all(node.segments("partition-*") and node.segments("group-*") for node in cluster.nodes.values()), 90), "there are no segments"
    take_backup(client, cluster.old_build[0], folder)


def back_up_costly_documents(cluster, client, folder):
    """Beside all else, the backup holds n-grams, which the cluster takes only in small bulks."""
    grams = {"tokenizer": {"grams": {"type": "ngram", "min_gram": 2, "max_gram": 10}}, "analyzer": {"default": {"tokenizer": "grams"}}}
    client.insist("admin", "PUT", "/grams", {"settings": {"analysis": grams}, "aliases": {"parts": {}}, **mapping(text={"type": "text"})}, may=[400])
    words = ["".join(client.random.choices("abcdefghijklmnopqrstuvwxyz", k=client.random.randint(3, 11))) for _ in range(5000)]
    for first in range(0, 2000, 100):
        documents = {str(id): {"text": " ".join(client.random.choices(words, k=100))} for id in range(first, first + 100)}
        client.write("set-up", "POST", "/_bulk", bulk("grams", documents), timeout=30, keep_body=False, keep_answer=without_items)
    take_backup(client, cluster.binary, folder)


def summary(documents):
    rows = sorted(json.dumps([each["_id"], each["_version"], each.get("_routing"), each["_source"]]) for each in documents)
    return {"documents": len(rows), "digest": hashlib.sha256("\n".join(rows).encode()).hexdigest()}


def restore(former, client, folder):
    """Into three nodes with less memory. Their epochs are not those of the record, so only the outcome is recorded."""
    def ask(*request):
        return until(lambda: (call := reader.call("restored", *request, timeout=20))["status"] in (200, 404) and call["answer"], 30) or {}

    def documents(index):
        answer = ask("POST", f"/{index}/_search?scroll=1m", {"size": 5000, "sort": ["_doc"], "version": True})
        while hits := answer.get("hits", {}).get("hits"):
            yield from hits
            answer = ask("POST", "/_search/scroll", {"scroll": "1m", "scroll_id": answer["_scroll_id"]})

    cluster, manifest = Cluster(former.binary, f"{former.dir}/restored", former.port, "1G"), manifest_of(folder)
    entry = {"kind": "restore", "t0": time.monotonic(), "epoch": manifest["epoch"]}
    try:
        faults.Director(cluster, client.record, 0, [], print).found()
        reader = Client(0, 0, Gateways(cluster.dir), lambda _: None, cluster.dir)
        urls = ",".join(f"http://{each}" for each in reader.gateways.addresses().values())
        done = subprocess.run(["timeout", "180", cluster.binary, "restore", folder, "--url", urls], capture_output=True, text=True)
        entry.update(code=done.returncode, said=done.stderr[-500:])
        entry["saved"] = {"indexes": {index: summary(saved_documents(folder, index)) for index in manifest["indexes"]}, "late": LATE // 2}
        entry["restored"] = {"indexes": {index: summary(documents(index)) for index in manifest["indexes"]},
                             "late": ask("POST", "/late/_count", {"query": {"term": {"extra": "x"}}}).get("count")}
        queries = [catalogue.query(client.random) for _ in range(0 if done.returncode else 30)]
        entry["counts"] = [(query, ask("POST", "/shop/_count", {"query": query}).get("count")) for query in queries]
        client.record({**entry, "t1": time.monotonic()})
    finally:
        cluster.stop()
