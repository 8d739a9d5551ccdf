"""Random changes of definitions, with writes that depend on them, and a picture of all that a client can see of a cluster."""
import json

TEXT, KEYWORD, LONG = {"type": "text"}, {"type": "keyword"}, {"type": "long"}
WORDS = ["oak", "pine", "table", "tables", "chair", "red", "sofa", "couch", "lamp", "desk", "old", "the"]
NAMES = [f"x{number}" for number in range(4)]
ANALYSIS = {"filter": {"same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}}, "analyzer": {"shop": {"tokenizer": "standard", "filter": ["lowercase", "same"]}}}
FIELDS = {"title": TEXT | {"fields": {"raw": KEYWORD}}, "n": LONG, "note": TEXT, "look": {"type": "knn_vector", "dimension": 3},
          "parts": {"type": "nested", "properties": {"colour": KEYWORD}}, "offer": {"type": "completion"},
          "box": {"type": "search_as_you_type"}, "brand": TEXT | {"index_prefixes": {}}}
# These differ between any two clusters.
OWN = {"took", "epoch", "stale", "uuid", "creation_date", "_shards"}


def document(draw):
    values = {"title": " ".join(draw.choices(WORDS, k=4)), "n": draw.randrange(100), "note": draw.choice(WORDS), "look": [draw.randrange(1, 9) / 4 for _ in range(3)],
              "parts": [{"colour": draw.choice(WORDS)}], "offer": draw.choice(WORDS), f"f{draw.randrange(6)}": draw.choice([1, 7, "7", "oak", 2.5])}
    values |= dict.fromkeys(["box", "brand"], values["title"])
    return {name: value for name, value in values.items() if draw.random() < 0.8}


def items(draw):
    for _ in range(draw.choice([1, 30])):
        number = draw.randrange(60)
        about = {"_id": str(number)} | ({"routing": f"r{number}"} if number % 7 == 0 else {})
        yield from draw.choice([
            *[[{"index": about}, document(draw)]] * 3, [{"update": about}, {"doc": document(draw)}], [{"delete": about}],
            [{"index": about | {"version": draw.randrange(500), "version_type": "external"}}, document(draw)]])


def change(draw):
    """A request. It may well be refused."""
    name, other = draw.sample(NAMES, 2)
    field, some = f"f{draw.randrange(6)}", {"range": {"n": {"lt": draw.randrange(40)}}}
    mapping = {"properties": {name: it for name, it in FIELDS.items() if draw.random() < 0.7}, "dynamic": draw.choice([True, False]), "_source": {"excludes": draw.choice([[], ["note"], ["look"]])}}
    definition = {"mappings": mapping, "settings": {"analysis": ANALYSIS, "number_of_shards": draw.choice([1, 8, 24])}}
    alias = {"index": name, "alias": f"alias{draw.randrange(3)}"} | draw.choice([{}, {"filter": some}, {"is_write_index": True}])
    return draw.choice([
        *[("POST", f"/{name}/_bulk", list(items(draw)))] * 12, *[("PUT", f"/{name}", definition)] * 2, ("DELETE", f"/{name}", None),
        *[("PUT", f"/{name}/_mapping", {"properties": {field: draw.choice([KEYWORD, TEXT, LONG | {"ignore_malformed": True}, TEXT | {"search_analyzer": "shop", "analyzer": "standard"}])}})] * 2,
        ("PUT", f"/{name}/_mapping", draw.choice([
            {"dynamic": draw.choice([True, False, "strict"])}, {"_source": {"excludes": draw.choice([[], ["note"]])}}, {"_meta": {"n": draw.randrange(9)}},
            {"properties": {"title": FIELDS["title"] | draw.choice([{"index_phrases": True}, {"index_prefixes": {}}])}},
            {"properties": dict([draw.choice(list(FIELDS.items()))])}, {"properties": {"title": TEXT | {"fields": {"english": TEXT | {"analyzer": "english"}}}}}])),
        ("PUT", f"/{name}/_settings", draw.choice([
            {"index.blocks.write": draw.random() < 0.3}, {"index.changes": "both"}, {"index.max_result_window": draw.randrange(2000, 9000)}, {"index.gc_deletes": "30m"},
            {"index.search.default_pipeline": "ranks"}])),
        ("POST", f"/{name}/{draw.choice(['_close', '_open', '_open', '_open'])}", None),
        ("POST", "/_aliases", {"actions": [{"add": alias}]}), ("POST", "/_aliases", {"actions": [{"remove": {"index": "x*", "alias": alias["alias"]}}]}),
        ("PUT", "/_index_template/x", {"index_patterns": [name, other], "template": definition}), ("DELETE", "/_index_template/x", None),
        ("PUT", f"/_scripts/s{draw.randrange(2)}", {"script": {"lang": "painless", "source": f"return {draw.randrange(99)}"}}), ("DELETE", "/_scripts/s0", None),
        ("PUT", "/_search/pipeline/ranks", {"phase_results_processors": [{"score-ranker-processor": {"combination": {"technique": "rrf", "rank_constant": draw.randrange(1, 99)}}}]}),
        ("POST", f"/{name}/_update_by_query?conflicts=proceed", draw.choice([{}, {"query": some, "script": "ctx._source.n += 1"}])),
        ("POST", f"/{name}/_delete_by_query?conflicts=proceed", {"query": some}),
        ("POST", "/_reindex", {"source": {"index": name}, "dest": {"index": other}, "conflicts": "proceed"}),
        ("POST", "/_snapshot/vault/_restore?wait_for_completion=true", {"indices": name, "rename_pattern": ".+", "rename_replacement": other, "include_aliases": False}),
    ])


def searches():
    page = {"size": 2000, "version": True, "seq_no_primary_term": True, "track_total_hits": True}
    queries = [{"match": {field: "oak sofa tables"}} for field in ("title", "title.english", "note")] + [{"exists": {"field": f"f{number}"}} for number in range(6)]
    queries += [{"match_phrase": {"title": "oak table"}}, {"nested": {"path": "parts", "query": {"term": {"parts.colour": "red"}}}},
                {"knn": {"look": {"vector": [1, 1, 1], "k": 1000}}}, {"query_string": {"query": "7 oak", "lenient": True}}]
    queries += [{"multi_match": {"query": "oak ta", "type": "bool_prefix", "fields": ["box", "box._2gram"]}}, *({"prefix": {field: "ta"}} for field in ("title", "brand"))]
    return [page | {"suggest": {"offers": {"prefix": "ta", "completion": {"field": "offer"}}}}, page | {"fields": ["*"]}, {"size": 0, "aggs": {"n": {"stats": {"field": "n"}}}}, {"sort": [{"n": "asc"}], "size": 20},
            *(page | {"query": query, "_source": False} for query in queries)]


def plain(value):
    if isinstance(value, dict):
        return {key: plain(inner) for key, inner in value.items() if key not in OWN}
    return list(map(plain, value)) if isinstance(value, list) else round(value, 4) if isinstance(value, float) else value


def picture(ask):
    """`ask` gives a status and an answer."""
    seen = {path: ask("GET", path) for path in ("/*?expand_wildcards=all", "/_index_template", "/_scripts/s0", "/_scripts/s1", "/_search/pipeline")}
    indexes = seen["/*?expand_wildcards=all"][1]
    for name in sorted({*indexes, *(alias for index in indexes.values() for alias in index["aliases"])}):
        # Each cluster has a codebook of its own for an index of so many vectors.
        for body in (it for it in searches() if name != "shop" or "knn" not in it.get("query", {})):
            seen[f"{name} {json.dumps(body.get('query', body))}"] = ask("POST", f"/{name}/_search", body)
        seen[f"{name} by id"] = ask("POST", f"/{name}/_mget", {"ids": [str(number) for number in range(60)]})
    return plain({key: {"status": status, "answer": answer} for key, (status, answer) in seen.items()})


def differences(theirs, ours, path=""):
    if isinstance(theirs, list) and isinstance(ours, list) and len(theirs) == len(ours):
        theirs, ours = dict(enumerate(theirs)), dict(enumerate(ours))
    if isinstance(theirs, dict) and isinstance(ours, dict):
        for key in dict.fromkeys([*theirs, *ours]):
            yield from differences(theirs.get(key), ours.get(key), f"{path}/{key}")
    elif theirs != ours and not (isinstance(theirs, float) and isinstance(ours, float) and abs(theirs - ours) < 2e-4):
        yield f"{path} is {ours!s:.160}, and should be {theirs!s:.160}"
