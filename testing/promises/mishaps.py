"""The faults that were behind known bugs: of addresses, seeds, links, starts and disks, and costly requests. Each strikes once.

They are recorded as those of faults.py are. Where nobody is `out`, no request may fail through any gateway.
"""
import base64, glob, json, os, shutil, signal, threading, time
import evacuation, faults
from cluster import ZONES, until
from faults import FAULTS, into, out_of
from workloads import expect, mapping

MISHAPS = {}
LEAST_SECONDS = 30   # For the episodes, in a run with few mishaps.


def mishap(function):
    MISHAPS[function.__name__.replace("_", "-")] = function
    return function


class Director(faults.Director):
    def __init__(self, cluster, record, seed, chosen, say, client, detour):
        super().__init__(cluster, record, seed, [], say)
        self.client, self.detour = client, detour
        self.actions = {name: action for name, action in {**FAULTS, **MISHAPS, "vacant-seat": faults.vacant_seat, "evacuate": evacuation.evacuate}.items()
                        if name in chosen}

    def found(self):
        self.cluster.use_host_names()
        super().found(size=2)

    def run(self, _):
        end = time.monotonic() + LEAST_SECONDS
        for name in self.random.sample(list(self.actions), len(self.actions)):
            if not self.strike(name, self.actions[name], self.wait_for_a_good_moment()):
                return False
        time.sleep(max(3, end - time.monotonic()))
        return self.settle()

    def everybody(self):
        return list(self.cluster.nodes.values())

    def status_of(self, node):
        status = until(self.cluster.status, 10) or {"nodes": []}
        return next((each for each in status["nodes"] if each["name"] == node.name), {})

    def publish(self):
        self.cluster.publish(self.cluster.nodes)

    def create(self, index, definition=None):
        self.client.insist("admin", "PUT", f"/{index}", definition, may=[400])   # An earlier try may have made it.

    def delete(self, index):
        """Gives up in the end, since a mishap may have stopped the cluster."""
        until(lambda: self.client.call("admin", "DELETE", f"/{index}", timeout=10)["status"] in (200, 404), 30)

    def flood(self, count, *request, **options):
        """Sends a costly request from many clients at once. It may be refused or run out of time, but must be answered in time."""
        self.event["floods"] = True
        threads = [threading.Thread(target=self.client.another(100 + number).call, args=("costly", *request), kwargs={"keep_body": False, "may": [400, 413], **options})
                   for number in range(count)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


# Addresses and seeds.

@mishap
def reuse_address(director):
    """A newcomer gets the address of a dead node, which later comes back at another."""
    cluster, zone = director.cluster, director.some_zone()
    dead, since = cluster.nodes[zone + "2"], time.monotonic()
    director.kill_nodes([dead])
    ip = dead.ip
    dead.move_to(cluster.unused_address(zone))
    (newcomer := cluster.add(zone + "3", False, "gateway", ip)).start()
    time.sleep(5)
    director.note("dead node", since, node=dead.name, state=director.status_of(dead).get("state"))
    dead.start()
    newcomer.leaving, director.removal_began = True, time.monotonic()
    until(lambda: director.finish_removals(cluster.status()) or newcomer.name not in cluster.nodes, 30)


@mishap
def swap_addresses(director):
    """A member and its neighbour come back at each other's addresses, as pods may, and their names follow 3 s late."""
    director.kill_nodes(nodes := director.cluster.zone(director.some_zone()))
    for node, ip in zip(nodes, [node.ip for node in reversed(nodes)]):
        node.take_address(ip)
    director.publish()
    director.start_nodes(nodes)
    time.sleep(3)
    director.cluster.point({node.host: node.ip for node in nodes})
    director.then("kill-zone after a swap")
    director.kill_for_a_while(director.cluster.zone(director.random.choice(ZONES.replace(nodes[0].zone, ""))), 0.5, lambda: time.sleep(3))


@mishap
def stale_name(director):
    """A member gets the address that another had, and for 2 s finds itself under that one's name. Later it is cut off."""
    cluster = director.cluster
    first, second = (cluster.nodes[zone + "1"] for zone in director.random.sample(ZONES, 2))

    def restart_at(node, ip, stale={}):
        director.kill_nodes([node])
        node.take_address(ip)
        cluster.point({node.host: ip, **stale})
        director.publish()
        node.start()

    former, home = first.ip, second.ip
    restart_at(first, cluster.unused_address(first.zone))
    director.then("stale-name")
    restart_at(second, former, {first.host: former})
    time.sleep(2)
    cluster.point({first.host: first.ip})
    director.then("cut-node after a stale name")
    director.isolate_for_a_while(second, 3)
    restart_at(second, home)


@mishap
def move_all(director):
    """Every machine gets a new address while the cluster is down."""
    for turn in range(3):
        if turn:
            director.then("move-all")
        director.kill_nodes(nodes := director.everybody())
        for node in nodes:
            node.move_to(director.cluster.unused_address(node.zone))
        director.publish()
        director.start_nodes(nodes)


def replace_at_a_new_address(director, zone):
    """Returns the old machine, which is no longer of the cluster."""
    cluster = director.cluster
    director.kill_nodes([old := cluster.nodes[zone + "1"]])
    os.rename(old.dir, moved := f"{old.dir}.{old.ip}")
    old.dir = moved
    cluster.add(old.name, False, old.roles, cluster.unused_address(zone)).start()
    director.publish()
    return old


@mishap
def replace_members(director):
    """Two members are replaced at new addresses, one after the other, and then the power fails."""
    director.create("noted")
    for number in range(45):   # So much log that the members have a snapshot from before.
        director.client.call("admin", "PUT", "/noted/_mapping", {"_meta": {"note": f"{number:15000}"}}, keep_body=False)
    director.delete("noted")
    for zone in director.random.sample(ZONES, 2):
        (old := replace_at_a_new_address(director, zone)).dismantle()
        old.wipe()
        director.then("replace-members")
    director.kill_for_a_while(director.everybody(), 0.5)


@mishap
def old_machine_returns(director):
    """A member that was replaced starts again with its old settings, first with its disk and then with an empty one."""
    seeds = director.cluster.seeds()
    old = replace_at_a_new_address(director, director.some_zone())
    director.then("old-machine-returns")
    for _ in range(2):
        old.start(seeds=seeds)
        time.sleep(2.5)
        old.kill()
        old.wipe()
    old.dismantle()


def run_with_one_seed(director, node, meanwhile):
    """It may refuse to start. Clients use it if it does not."""
    director.kill_nodes([node])
    node.start(seeds=[director.cluster.nodes[node.zone + "1"].host])
    time.sleep(2.5)
    meanwhile()
    director.kill_nodes([node])
    node.start()


@mishap
def member_with_one_seed(director):
    run_with_one_seed(director, director.cluster.nodes[director.random.choice(ZONES.replace(director.leader[0], "")) + "1"], lambda: None)
    director.then("kill-all after one seed")
    director.kill_for_a_while(director.everybody(), 0.5)


@mishap
def gateway_with_one_seed(director):
    """Its seed is the member of its own zone, which is then cut off."""
    zone = director.some_zone()
    run_with_one_seed(director, director.cluster.nodes[zone + "2"],
                      lambda: director.block_for_a_while(into(zone) + out_of(zone), director.cluster.zone(zone), longest=0.5, meanwhile=lambda: time.sleep(3)))


# Links and starts.

@mishap
def slow_leader(director):
    """Its packets to and from other nodes come to take 1.5 s, and none is lost."""
    director.mark([leader := director.cluster.nodes[director.leader]])
    director.detour.slow_down(leader, [node for node in director.everybody() if node is not leader], 1.5, lambda: time.sleep(4))


@mishap
def stop_while_starting(director):
    """Every node is stopped three times while it replays its log, with a large bulk in it. A replica leaves a file `try-*` while it replays an epoch."""
    def tries(node):
        return set(glob.glob(f"{node.dir}/partition-*/try-*"))

    nodes, count = director.everybody(), 60_000
    director.mark(nodes)
    director.create("replayed", mapping(title={"type": "text"}))
    body = "".join('{"index":{}}\n{"title":"oak table %d w%d x%d"}\n' % (n, n * 7, n * 13) for n in range(count)).encode()
    call = director.client.call("costly", "POST", "/replayed/_bulk?filter_path=errors", body, timeout=30, keep_body=False)
    director.kill_nodes(nodes)
    for _ in range(3):
        before, end = {node: tries(node) for node in nodes}, time.monotonic() + 4
        director.start_nodes(nodes)
        while before and time.monotonic() < end:
            for node in [node for node in before if tries(node) - before[node]]:
                if node.is_member and any(not other.is_member for other in before):
                    continue   # The others cannot start without it.
                node.signal(signal.SIGTERM)
                del before[node]
            time.sleep(0.01)
        director.kill_nodes(nodes)
    director.start_nodes(nodes)
    director.then("after stop-while-starting")
    if call["status"] == 200 and not call["answer"]["errors"]:
        director.client.call("episode read", "POST", "/replayed/_count", reads=True, **expect("acknowledged-kept", count=count))
    director.delete("replayed")


# Disks.

@mishap
def fill_disks(director):
    """All disks come down to just inside their reserve, and a client goes on deleting long ids."""
    client, nodes = director.client, director.everybody()
    director.create("litter")
    director.kill_for_a_while(nodes, 0.5, lambda: [node.take_small_disk() for node in nodes])
    director.then("fill-disks")
    director.event["blocks"] = True
    order, key, since = ("episode write", "POST", "/litter/_doc", {"item": "oak table"}), f"key-{client.unique()}", time.monotonic()
    is_ordered = client.call(*order, key=key)["status"] == 201

    def fill():
        status = director.cluster.status() or {"nodes": [], "write_block": None}
        for node in (each for each in status["nodes"] if each["disk"]):
            directory = director.cluster.nodes[node["name"]].dir
            if (spare := shutil.disk_usage(directory).free - node["disk"]["reserve_bytes"] * 9 // 10) > 0:
                with open(f"{directory}/filler", "ab") as filler:
                    os.posix_fallocate(filler.fileno(), filler.tell(), spare)
        return status["write_block"]

    director.note("short disks", since, write_block=until(fill, 15, pause=0.5))
    for _ in range(3 * is_ordered):
        client.call(*order, key=key, check="short-of-space", never={"status": 429, "answer": {"error": {"type": "cluster_block_exception"}}})
    end = time.monotonic() + 10
    while time.monotonic() < end:
        deletes = [{"delete": {"_id": base64.b64encode(os.urandom(384)).decode()}} for _ in range(5000)]
        client.call("costly", "POST", "/litter/_bulk?filter_path=errors", deletes, timeout=5, keep_body=False)
    client.call("admin", "DELETE", "/litter", timeout=5, check="short-of-space", never={"status": 429})
    for path in (path for node in nodes for path in glob.glob(f"{node.dir}/filler")):
        os.remove(path)
    director.then("after fill-disks")
    director.kill_for_a_while(nodes, 0.5, lambda: [node.leave_small_disk() for node in nodes])


def damage(director, spoil, least_size=1):
    """Spoils the segments of one replica under its running node. One that goes unnoticed is wiped, since the next fault may need it."""
    def is_noticed():
        director.note_exits()
        return found() > (before if node.process is process else 0)

    def large_enough(replica="*"):
        return [path for path in node.segments(replica) if size_of(path) >= least_size]

    def found():
        return director.status_of(node).get("damage_found") or 0

    node = director.some_node()
    replica = director.random.choice(until(large_enough, 60)).split("/")[-3]
    process, before, since, spoilt = node.process, found(), time.monotonic(), []
    for path in large_enough(replica):
        try:
            if size := size_of(path):
                spoil(path, director.random.randrange(size))
                spoilt.append(path)
        except FileNotFoundError:
            pass   # It was merged meanwhile.
    noticed = until(is_noticed, 20)
    director.note("damage", since, node=node.name, noticed=noticed, left=list(filter(os.path.exists, spoilt)))
    if not noticed:
        director.then("wipe")
        director.kill_for_a_while([node], 0.5, node.wipe)


def size_of(path):
    try:
        return os.path.getsize(path)
    except FileNotFoundError:
        return 0


def flip_a_bit(path, at):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


@mishap
def rot(director):
    damage(director, flip_a_bit)


@mishap
def cut_short(director):
    damage(director, lambda path, at: os.truncate(path, at // 2), least_size=1 << 16)


@mishap
def swap_files(director):
    """What the node has in memory stays sound, as it does when the disk under the page cache rots."""
    def swap(path, at):
        flip_a_bit(shutil.copy(path, copy := f"{director.cluster.dir}/data/spoilt"), at)
        os.rename(copy, path)

    damage(director, swap)


# Costly requests, beside the ordinary ones.

@mishap
def deep_dis_max(director):
    query = {"dis_max": {"queries": [{"range": {"variants.size": {"gte": number}}} for number in range(500)]}}
    for _ in range(27):
        query = {"dis_max": {"queries": [query, {"range": {"variants.size": {"gte": 0}}}]}}
    director.flood(24, "POST", "/outlet/_search", {"query": {"nested": {"path": "variants", "query": query}}}, timeout=1)


@mishap
def endless_time_zone(director):
    histogram = {"field": "at", "time_zone": "AAA0BBB5,M3.2.0,365", "fixed_interval": "1000d", "extended_bounds": {"min": 1710054000000, "max": 1710054000000}}
    director.flood(6, "POST", "/clock/_search", {"aggs": {"a": {"date_histogram": histogram}}}, timeout=1)


@mishap
def hollow_gzip(director):
    """Deflate blocks that are all empty."""
    body = b"\x1f\x8b\x08\0\0\0\0\0\0\x03" + b"\x02\x08\x20\x80\x00" * 1_000_000 + b"\x03\0" + b"\0" * 8
    director.flood(6, "POST", "/outlet/_count", body, headers={"Content-Encoding": "gzip"}, timeout=1)


@mishap
def alias_patterns(director):
    """A thousand patterns are to be tried on nine thousand aliases."""
    director.create("named")
    for first in range(0, 9000, 1000):
        director.flood(1, "POST", "/_aliases", {"actions": [{"add": {"index": "named", "aliases": [f"{'a' * 240}-{n:04}-" for n in range(first, first + 1000)]}}]}, timeout=10)
    director.flood(1, "POST", "/_aliases", {"actions": [{"remove": {"index": "named", "alias": "*a" * 240 + f"*-{n:04}-*"}} for n in range(1000)]}, timeout=5, may=[400, 404])
    director.delete("named")


@mishap
def wide_mappings(director):
    """One bulk of 2 MB asks for 256 indexes, each of a thousand fields with long names."""
    def delete_them():
        call = director.client.call("admin", "GET", "/wide-*/_alias", timeout=10)
        if call["status"] == 200 and call["answer"]:
            director.client.call("admin", "POST", "/_aliases", {"actions": [{"remove_index": {"index": name}} for name in call["answer"]]}, timeout=10)
        return call["status"] == 200 and not call["answer"]

    document = {"x" * 250: {str(number): 1 for number in range(998)}}
    lines = [line for number in range(256) for line in ({"index": {"_index": f"wide-{number}"}}, document)]
    director.flood(1, "POST", "/_bulk?filter_path=errors", lines, timeout=10)
    until(delete_them, 30)


@mishap
def costly_bulks(director):
    """Each earns its allowance with deletes, and spends it on a few documents that are slow to analyze."""
    filters = {"grams": {"type": "ngram", "min_gram": 5, "max_gram": 6}, "stems": {"type": "stemmer", "language": "french"}}
    field, analysis = {"type": "text", "analyzer": "grams"}, {"analyzer": {"grams": {"tokenizer": "standard", "filter": list(filters)}}, "filter": filters}
    director.create("costly", {"settings": {"analysis": analysis}, **mapping(t={**field, "fields": {f"f{n}": field for n in range(60)}})})
    document = json.dumps({"t": " ".join("".join(director.random.choices("abcdefghijklmnopqrstuvwxyz", k=30)) for _ in range(700))})
    body = ('{"index":{"_id":"1"}}\n' + document + "\n") * 6 + '{"delete":{"_id":"1"}}\n' * 60_000
    director.flood(16, "POST", "/costly/_bulk?filter_path=errors", body.encode(), timeout=10)
    director.delete("costly")


@mishap
def surge(director):
    """One gateway gets more searches than the cluster can do. The others may refuse with a 429, but must not fail or stall. This strikes only if it is asked for."""
    def search(client):
        while time.monotonic() < end:
            client.call("costly", "POST", "/ballast/_search", body, via=via, timeout=5)

    director.mark([flooded := director.some_node()])
    director.event["floods"] = True
    via, end, body = flooded.name, time.monotonic() + 8, {"size": 0, "track_total_hits": True, "query": {"match_phrase": {"text": "table cable"}}}
    for number in range(150):
        threading.Thread(target=search, args=(director.client.another(100 + number),)).start()
    while time.monotonic() < end:
        for method, path in (("GET", "/_epochal/status"), ("GET", "/_cluster/health"), ("POST", "/late/_search/point_in_time?keep_alive=1s"), ("PUT", "/late/_alias/tardy")):
            director.client.call("spared", method, path, via=via, timeout=5)
        time.sleep(0.2)
    time.sleep(5)
