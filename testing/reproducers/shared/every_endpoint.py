"""A tour of every endpoint, in an order in which each request finds what it needs.

`@` stands for a suffix that makes the names of one tour its own. `$name` is the member of that name in the latest answer that had one.
"""
ALL = {"query": {"match_all": {}}}
FILTERED = {"filter": {"term": {"tag": "oak"}}}
MAPPINGS = {"properties": {"title": {"type": "text"}, "tag": {"type": "keyword"}, "n": {"type": "long"}}}
TEMPLATE = {"source": '{"query": {"term": {"tag": "{{tag}}"}}}', "params": {"tag": "oak"}}
RAISE = {"script": "ctx._source.n = (ctx._source.n ?: 0) + 1"}
SLOWLY = "wait_for_completion=false&requests_per_second=1"
NEWER_FIELDS = [{"type": "text", "index_prefixes": {}}, {"type": "text", "index_options": "docs"}, {"type": "text", "index_phrases": True}, {"type": "text", "copy_to": "title"},
                *({"type": kind} for kind in ("search_as_you_type", "completion", "flat_object", "rank_feature", "ip", "nested"))]


def gets(paths):
    return [("GET", path, None) for path in paths.split()]


TOUR = [
    ("PUT", "/_index_template/new@", {"index_patterns": ["made@*"], "template": {"mappings": MAPPINGS, "aliases": {"of-template@": {}}}}),
    ("PUT", "/_template/legacy@", {"index_patterns": ["legacy@*"], "mappings": MAPPINGS}),
    ("PUT", "/_template/newer@", {"index_patterns": ["newer@*"], "mappings": {"_routing": {"required": True}}, "aliases": {"routed@": {**FILTERED, "routing": "r"}}}),
    ("PUT", "/shop@", {"mappings": MAPPINGS, "aliases": {"alias@": {}}}),
    ("PUT", "/newer@", {"mappings": {"_routing": {"required": True}}}),
    ("PUT", "/made@/_doc/1", {"n": 1, "fresh": 1.5}),
    ("PUT", "/made@/_mapping", {"properties": {"added": {"type": "date"}}, "_meta": {"a": 1}}),
    *(("PUT", "/made@/_mapping", {"properties": {f"f{number}": field}}) for number, field in enumerate(NEWER_FIELDS)),
    *(("PUT", "/made@/_settings", settings) for settings in [{"max_result_window": 20000}, {"index.changes": "both"}, {"blocks.read_only": True}, {"blocks.read_only": False}]),
    ("PUT", "/made@/_block/write", None),
    ("POST", "/made@/_close", None),
    ("PUT", "/made@/_doc/2", {"n": 2}),
    ("POST", "/made@/_open", None),
    ("POST", "/_aliases", {"actions": [{"add": {"index": "shop@", "alias": "second@"}}]}),
    ("PUT", "/shop@/_alias/filtered@", FILTERED),
    ("PUT", "/shop@/_alias/routing@", {"routing": "r"}),
    ("DELETE", "/shop@/_alias/second@", None),
    ("PUT", "/_scripts/raise@?create=true", {"script": {"lang": "painless", "source": RAISE["script"]}}),
    ("POST", "/shop@/_bulk", [line for id in range(12) for line in ({"index": {"_id": str(id)}}, {"title": "oak table", "tag": "oak", "n": id})]),
    ("POST", "/_bulk", [{"create": {"_index": "shop@", "_id": "1"}}, {}, {"update": {"_index": "alias@", "_id": "2"}}, {"doc": {"n": "x"}}, {"delete": {"_index": "newer@", "_id": "3"}}]),
    ("POST", "/shop@/_doc", {"n": 1}),
    ("PUT", "/routing@/_create/made", {"n": 1}),
    ("PUT", "/shop@/_doc/1?if_seq_no=1&if_primary_term=1", {"n": 1, "unstored": 1}),
    ("POST", "/shop@/_update/1", {"doc": {"n": 5}}),
    ("POST", "/shop@/_update/20", {**RAISE, "upsert": {"n": 0}}),
    ("POST", "/shop@/_update/1", {"script": {"id": "raise@"}}),
    ("POST", "/shop@/_update/1", {"script": "ctx._source.n /= 0"}),
    ("DELETE", "/shop@/_doc/4", None),
    ("POST", "/shop@/_mget", {"ids": ["1", "4"]}),
    ("POST", "/shop@,made@/_search", {"query": {"match_phrase": {"title": "oak table"}}, "aggs": {"tags": {"terms": {"field": "tag"}}}, "highlight": {"fields": {"title": {}}}}),
    ("POST", "/filtered@/_search", {"query": {"script_score": {**ALL, "script": "doc['n'].value"}}}),
    *(("POST", f"/shop@/{endpoint}", ALL) for endpoint in ("_count", "_validate/query", "_explain/1")),
    *(("POST", path, TEMPLATE) for path in ("/shop@/_search/template", "/_render/template")),
    ("POST", "/shop@/_msearch", [{}, ALL]),
    ("POST", "/shop@/_msearch/template", [{}, TEMPLATE]),
    ("POST", "/shop@/_analyze", {"field": "title", "text": "Oak"}),
    ("POST", "/shop@/_search?scroll=1m", {"size": 1, "slice": {"id": 0, "max": 2}}),
    ("POST", "/shop@/_search?scroll=1m", {"size": 1}),
    ("POST", "/_search/scroll", {"scroll_id": "$_scroll_id", "scroll": "1m"}),
    ("DELETE", "/_search/scroll", {"scroll_id": "$_scroll_id"}),
    ("DELETE", "/_search/scroll/_all", None),
    ("POST", "/shop@/_search/point_in_time?keep_alive=1m", None),
    ("POST", "/_search", {"pit": {"id": "$pit_id", "keep_alive": "2m"}}),
    ("DELETE", "/_search/point_in_time", {"pit_id": ["$pit_id"]}),
    ("DELETE", "/_search/point_in_time/_all", None),
    *(("POST", f"/shop@/{endpoint}", None) for endpoint in ("_refresh", "_flush", "_forcemerge")),
    ("POST", "/shop@/_update_by_query", RAISE),
    ("POST", "/shop@/_delete_by_query", {"query": {"ids": {"values": ["5"]}}}),
    ("POST", "/_reindex", {"source": {"index": "shop@"}, "dest": {"index": "copy@"}}),
    ("POST", f"/_reindex?{SLOWLY}", {"source": {"index": "shop@", "size": 1}, "dest": {"index": "copy@"}}),
    ("POST", "/_reindex/$task/_rethrottle?requests_per_second=2", None),
    ("POST", "/_tasks/$task/_cancel", None),
    *(request for verb in ("_update_by_query", "_delete_by_query") for request in [
        ("POST", f"/copy@/{verb}?{SLOWLY}&scroll_size=1&conflicts=proceed", ALL), ("POST", f"/{verb}/$task/_rethrottle?requests_per_second=2", None)]),
    ("POST", "/_tasks/_cancel?actions=*byquery,*reindex", None),
    ("POST", "/_reindex/_switch", {"source": {"index": "alias@"}, "dest": {"index": "switched@"}}),
    ("PUT", "/_snapshot/vault@", {"type": "fs", "settings": {"location": "vault@", "continuous": True}}),
    ("POST", "/_snapshot/vault@/_verify", None),
    ("PUT", "/_snapshot/vault@/first?wait_for_completion=true", {"indices": "shop@"}),
    ("POST", "/_snapshot/vault@/first/_restore?wait_for_completion=true", {"rename_pattern": "shop", "rename_replacement": "restored", "include_aliases": False, "include_global_state": True}),
    ("POST", "/_epochal/backup", None),
    *gets("/_epochal/backup/$id /_epochal/backup/$id/shop@/0"),
    ("DELETE", "/_epochal/backup/$id", None),
    ("PUT", "/filled@", {"fill": {"token": "fill:@-1", "phase": "closed", "aliases": {}}}),
    ("POST", "/_epochal/fills", {"renew": {"job": "@"}}),
    ("DELETE", "/_epochal/fills/filled@", None),
    ("POST", "/_epochal/restore/copy@", [{"index": {"_id": "large"}}, {"n": 1}]),
    ("PUT", "/_epochal/keys/seller@", {"indexes": ["shop@"], **FILTERED}),
    *gets("""/ /metrics /metrics/gateway /_cluster/health /_cluster/health/shop@?timeout=100ms /_cluster/stats /_cluster/settings /_nodes /_nodes/stats /_epochal/status /_epochal/live
             /_epochal/ready /_epochal/console /_epochal/fills /_epochal/keys /_epochal/keys/seller@ /_cat/health /_cat/aliases /_cat/nodes /_cat/indices /_cat/shards /_cat/count
             /_cat/plugins /_cat/snapshots/vault@ /shop@ /shop@/_mapping /shop@/_mapping/field/n /shop@/_settings /shop@/_stats /shop@/_doc/1 /shop@/_source/1 /shop@/_alias
             /_alias/alias@ /_index_template/new@ /_template/legacy@ /_scripts/raise@ /_search/point_in_time/_all /made@/_changes /_tasks /_tasks/$task /_snapshot /_snapshot/vault@
             /_snapshot/vault@/first /_snapshot/vault@/_continuous"""),
    ("POST", "/_snapshot/vault@/_restore?wait_for_completion=true", {"indices": "shop@", "rename_pattern": "shop", "rename_replacement": "latest", "include_aliases": False}),
    *(("HEAD", path, None) for path in ("/", "/shop@", "/shop@/_doc/1", "/_alias/alias@", "/_template/legacy@")),
    ("PUT", "/_epochal/policy?rebuild_after=20m", None),
    ("PUT", "/_epochal/evacuation/c", None),
    ("DELETE", "/_epochal/evacuation/c", None),
    ("DELETE", "/_epochal/nodes/c2", None),
    ("DELETE", "/_epochal/nodes/node@", None),
    ("POST", "/_epochal/upgrade/finish", None),
    *(("DELETE", path, None) for path in """/_epochal/keys/seller@ /_snapshot/vault@/first /_scripts/raise@ /_index_template/new@ /_template/legacy@ /_template/newer@ /made@ /newer@
                                            /filled@ /restored@ /latest@ /copy@""".split()),
    ("POST", "/_snapshot/vault@/_cleanup", None),
    ("DELETE", "/_snapshot/vault@", None),
]
