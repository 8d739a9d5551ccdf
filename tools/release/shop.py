"""The indexes, documents and questions that `record` puts to a release.

Each function takes the release's cluster version, and leaves out what that version lacks. When a release stores something
new, add it here.
"""
import random

TITLES = [
    "Oak table with ½ inch bolts", "Café chair, crème brûlée finish", "Running shoes for the runner's dog",
    "Leather sofa bed", "Velvet couch in 3 parts", "Flat screen TV stand", "Wi-Fi lamp PowerShot500",
    "Oak shelf 1¾ m² <b>solid</b> &amp; oiled", "Größere Stühle für die Küche", "東京都の机 desk", "Table lamp 💡 of oak",
]
SKUS = ["AB-1234-X", "AB-1234-Y", "AB1234X", "PIPE-½-BR", "1½in_x2", "m²-3.5%", "C++/9.99$", "O'Neil's XL-42", "ÉTÉ٣4-ß", "x"]
COLOURS = ["Red", "GREEN", "blue", "Écru", None]


def text(analyzer, **options):
    return {"type": "text", "analyzer": analyzer, **options}


def typed(**types):
    return {name: {"type": kind} for name, kind in types.items()}


def analysis(version):
    filters = {
        "same": {"type": "synonym_graph", "synonyms": ["sofa, couch", "telly => tv, flat screen"]},
        "dull": {"type": "stop", "stopwords": ["with", "of"]},
    }
    analyzers = {
        "kept": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "dull", "porter_stem"]},
        "asked": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "same", "dull", "porter_stem"]},
    }
    if version < 6:
        return {"filter": filters, "analyzer": analyzers}
    filters |= {
        "parts": {"type": "word_delimiter", "type_table": ["% => DIGIT", "+ => ALPHA", ". => DIGIT"], "catenate_all": True},
        "graph": {"type": "word_delimiter_graph", "preserve_original": True, "catenate_numbers": True},
        "digits": {"type": "pattern_replace", "pattern": "(\\d+)\\b", "replacement": "n$1"},
        "starts": {"type": "edge_ngram", "min_gram": 2, "max_gram": 4},
    }
    analyzers |= {
        "parts": {"tokenizer": "whitespace", "filter": ["parts", "lowercase"]},
        "graph": {"tokenizer": "keyword", "filter": ["graph", "lowercase"]},
        "cut": {"type": "pattern", "pattern": "\\W+"},
        "replaced": {"char_filter": ["dashes"], "tokenizer": "punctuation", "filter": ["digits", "lowercase"]},
        "starts": {"char_filter": ["html_strip", "signs"], "tokenizer": "standard", "filter": ["lowercase", "starts"]},
        "pairs": {"tokenizer": "standard", "filter": ["lowercase", "shingle"]},
    }
    if version >= 9:
        filters |= {
            "lax": {"type": "synonym", "lenient": True, "synonyms": ["oak, wood of"]},
            "long": {"type": "synonym", "synonyms": ["tv, flat screen", "table lamp, light"]},
        }
        analyzers |= {
            "lax": {"tokenizer": "standard", "filter": ["lowercase", "dull", "lax"]},
            "long": {"tokenizer": "standard", "filter": ["lowercase", "long"]},
        }
    if version >= 10:
        filters |= {
            "stems": {"type": "synonym", "synonyms": ["table, tables, desk"]},
            "few": {"type": "limit", "max_token_count": 3},
            "lines": {"type": "synonym", "synonyms": ["sofa, couch\ntv, telly"]},
        }
        analyzers |= {
            "stems": {"tokenizer": "standard", "filter": ["lowercase", "porter_stem", "stems"]},
            "few": {"tokenizer": "standard", "filter": ["lowercase", "few"]},
            "lines": {"tokenizer": "standard", "filter": ["lowercase", "lines"]},
        }
    return {
        "filter": filters,
        "analyzer": analyzers,
        "tokenizer": {"punctuation": {"type": "pattern", "pattern": "[\\s/_]+"}},
        "char_filter": {
            "dashes": {"type": "pattern_replace", "pattern": "(\\w)-(\\w)", "replacement": "$1 $2"},
            "signs": {"type": "mapping", "mappings": ["& => and"]},
        },
        "normalizer": {"folded": {"type": "custom", "filter": ["lowercase", "asciifolding"]}},
    }


def definition(version):
    """The index `shop`, which has every type of field."""
    fields = typed(number="integer", sku="keyword", colour="keyword", stock="long", weight="float", price="double",
                   listed="date", used="boolean", extras="flat_object")
    fields |= {
        "title": text("kept", search_analyzer="asked",
                      fields={"english": text("english"), "whole": {"type": "keyword", "ignore_above": 24}}),
        "tags": {"type": "keyword", "doc_values": False},
        "rank": {"type": "integer", "index": False},
        "seller": {"properties": typed(name="text", id="keyword")},
    }
    mappings = {
        "properties": fields,
        "dynamic_templates": [{"codes": {"match": "code_*", "mapping": {"type": "keyword"}}}],
    }
    settings = {"number_of_shards": 16, "analysis": analysis(version)}
    if version >= 6:
        fields |= typed(stars="byte", depth="short", barcode="unsigned_long", place="geo_point", everything="text")
        parts = {"type": "nested", "properties": typed(name="keyword")}
        fields |= {
            "cost": {"type": "scaled_float", "scaling_factor": 100},
            "made": {"type": "date", "format": "dd.MM.yyyy||epoch_second"},
            "raw": {"type": "object", "enabled": False},
            "variants": {"type": "nested", "properties": typed(size="keyword", left="integer", note="text") | {"parts": parts}},
        }
        fields["colour"] |= {"normalizer": "folded", "null_value": "none", "copy_to": "everything"}
        fields["title"]["copy_to"] = "everything"
        fields["title"]["fields"] |= {name: text(name) for name in ["german", "cjk", "starts", "pairs"]}
        fields["sku"]["fields"] = {name: text(name) for name in ["parts", "graph", "cut", "replaced"]}
        fields["seller"]["dynamic"] = "strict"
        mappings["_meta"] = {"owner": "catalogue"}
        settings |= {"max_result_window": 5000, "refresh_interval": "30s", "common_filters": ["tags:handmade"]}
    if version >= 8:
        fields |= typed(width="half_float", path="wildcard", story="match_only_text", photo="binary", box="search_as_you_type",
                        origin="ip", fame="rank_feature", topics="rank_features")
        fields |= {
            "offer": {"type": "completion", "contexts": [{"name": "room", "type": "category"}]},
            "blurb": {"type": "text", "similarity": "flat", "index_phrases": True, "fields": {"even": {"type": "text", "norms": False}}},
            "year": {"type": "integer", "ignore_malformed": True},
        }
        settings |= {"similarity": {"flat": {"type": "BM25", "b": 0.2}}, "changes": "both"}
    if version >= 9:
        fields["title"]["fields"] |= {"lax": text("lax"), "once": {"type": "text", "index_options": "docs"}}
        fields["story"]["fields"] = {"starts": {"type": "text", "index_prefixes": {}}}
        fields["title"]["copy_to"] = ["everything", "typed"]
        fields["typed"] = {"type": "search_as_you_type", "analyzer": "long"}
        settings["gc_deletes"] = "2h"
    if version >= 10:
        fields["title"]["fields"] |= {"stems": text("stems"), "few": {"type": "search_as_you_type", "analyzer": "few"},
                                      "grams": {"type": "search_as_you_type", "analyzer": "starts"}, "lines": text("lines")}
    return {"settings": settings, "mappings": mappings, "aliases": {"current": {"is_write_index": True}}}


def listing(version, number, revision=0):
    pick = lambda values: values[(number + revision) % len(values)]
    if number % 17 == 16:
        return {"number": number}
    document = {
        "number": number, "title": f"{pick(TITLES)} lot{number}", "sku": pick(SKUS), "colour": pick(COLOURS),
        "tags": pick([["handmade"], ["handmade", "vintage"], []]), "stock": pick([0, -5, 2**53 + 1, [1, 2], 2**63 - 1, "7"]),
        "weight": number / 4, "price": round(9.99 + number * 1.1 + revision, 2), "rank": number * 37 % 101,
        "listed": pick([f"2024-{number % 12 + 1:02}-15T10:30:00+02:00", 1700000000000 + number]), "used": number % 3 == 0,
        "extras": {"wood": pick(["oak", "elm"]), "box": {"count": number % 4}},
        "seller": {"name": pick(["Ann's attic", "Bob & Sons", "Zoë"]), "id": f"s{number % 7}"},
        f"code_{revision}": f"K{number % 5}", "remark": pick(["as new", "some scratches"]),
    }
    if version >= 6:
        variants = [{"size": size, "left": (number + place) % 4, "note": f"fits {size}", "parts": [{"name": pick(["leg", "top"])}]}
                    for place, size in enumerate("SML"[:number % 4])]
        document |= {
            "stars": number % 5, "depth": -number * 100, "barcode": 2**64 - 1 - number, "cost": number * 0.37,
            "place": pick([{"lat": 52.5, "lon": 13 + number / 100}, "48.85,2.35", [-0.12, 51.5]]),
            "made": f"{number % 28 + 1:02}.03.1999", "raw": {"any": [1, "thing", {"at": None}]}, "variants": variants,
        }
    if version >= 8:
        document |= {
            "width": number / 3, "path": f"/stock/{pick(SKUS)}", "story": pick(TITLES), "photo": "b2Fr", "box": pick(TITLES),
            "origin": pick([f"10.0.{number % 3}.7", "2001:db8::1"]), "fame": number + 1, "topics": {pick(["home", "garden"]): number + 2},
            "offer": {"input": pick(TITLES), "weight": number, "contexts": {"room": pick(["hall", "den"])}},
            "blurb": pick(TITLES) + " for sale" * (number % 4), "year": pick([1900 + number, "unknown"]),
        }
    return document


def templates(version):
    """By their paths."""
    body = {"settings": {"number_of_shards": 16}, "mappings": {"properties": typed(level="keyword")}, "aliases": {"logs": {}}}
    if version >= 8:
        body["aliases"]["errors"] = {"filter": {"term": {"level": "error"}}}
    return {
        "/_index_template/logs": {"index_patterns": ["logs-*"], "priority": 5, "template": body},
        "/_template/audits": {"index_patterns": ["audit-*"], "mappings": body["mappings"]},
    } if version >= 6 else {}


def scripts(version):
    """The stored ones, by their paths."""
    sources = {"dearer": "ctx._source.price += params.by", "by-rank": "doc['rank'].size() == 0 ? 0 : doc['rank'].value"}
    return {f"/_scripts/{name}": {"script": {"lang": "painless", "source": it}} for name, it in sources.items() if version >= 8}


def scripted_updates(version):
    """Only version 8 takes `+=` on a list, so a replay shows whether it keeps to its epoch's rules."""
    append = "ctx._source.tags += 'sale'" if version == 8 else "ctx._source.tags.add('sale')"
    scripts = [{"id": "dearer", "params": {"by": 2}}, append]
    return [{"script": script} for script in scripts if version >= 8]


def ranked(query):
    return {"query": query, "sort": ["_score", "number"], "size": 200, "_source": False}


def searches(version):
    """Searches of `shop` whose answers stay the same wherever its documents are written again."""
    queries = [{"match": {"title": words}} for words in ["oak tables", "cafe", "sofa", "telly", "run", "lot5", "東京", "💡"]]
    queries += [
        {"match_phrase": {"title": "table lamp"}}, {"match": {"title.english": "runner"}},
        {"fuzzy": {"title": "velvit"}}, {"prefix": {"sku": "AB"}}, {"term": {"sku": "PIPE-½-BR"}},
        {"exists": {"field": "title.whole"}}, {"exists": {"field": "colour"}}, {"term": {"colour": "Écru"}},
        {"bool": {"must": {"match": {"title": "oak"}}, "filter": {"term": {"tags": "handmade"}}, "must_not": {"term": {"tags": "vintage"}}}},
        {"term": {"stock": 2**53 + 1}}, {"range": {"price": {"gte": 20, "lt": 60.5}}}, {"range": {"weight": {"lte": 3.25}}},
        {"range": {"listed": {"gte": "2024-06-01"}}}, {"term": {"used": True}}, {"term": {"extras.wood": "elm"}},
        {"match": {"seller.name": "zoë"}}, {"terms": {"code_1": ["K1", "K2"]}}, {"match": {"remark": "scratches"}},
        {"term": {"remark.keyword": "as new"}}, {"ids": {"values": ["1", "7", "routed"]}},
    ]
    aggregations = {
        "colours": {"terms": {"field": "colour"}}, "sellers": {"terms": {"field": "seller.id"}},
        "ranks": {"stats": {"field": "rank"}}, "prices": {"histogram": {"field": "price", "interval": 25}},
    }
    sorts = ["sku", "stock", "weight", "price", "listed", "used", "rank"]
    if version >= 6:
        both = [{"term": {"variants.size": "M"}}, {"range": {"variants.left": {"gte": 3}}}]
        queries += [
            {"nested": {"path": "variants", "query": {"bool": {"filter": both}}, "inner_hits": {}}},
            {"nested": {"path": "variants", "query": {"match": {"variants.note": "l"}}}},
            {"nested": {"path": "variants.parts", "query": {"term": {"variants.parts.name": "leg"}}}},
            {"geo_distance": {"distance": "50km", "place": "52.5,13.1"}}, {"range": {"cost": {"lt": 7.77}}},
            {"range": {"barcode": {"gt": 2**64 - 10}}}, {"range": {"made": {"lt": "05.03.1999"}}}, {"term": {"colour": "none"}},
            {"match": {"everything": "green sofa"}}, {"match": {"title.german": "stuhl"}}, {"match": {"title.cjk": "京都"}},
            {"term": {"title.starts": "and"}}, {"term": {"title.pairs": "oak table"}}, {"wildcard": {"sku": "*1234?Y"}},
            {"term": {"sku.parts": "ab1234x"}}, {"term": {"sku.graph": "1234"}}, {"term": {"sku.cut": "br"}},
            {"term": {"sku.replaced": "n1234"}},
        ]
        aggregations["variants"] = {"nested": {"path": "variants"}, "aggs": {"sizes": {"terms": {"field": "variants.size"}}}}
        sorts += ["stars", "depth", "barcode", "cost", "made"]
    others = []
    if version >= 8:
        queries += [
            {"range": {"width": {"lt": 5.1}}}, {"wildcard": {"path": "*1234*"}}, {"match": {"story": "oak"}},
            {"match": {"box._2gram": "oak table"}}, {"term": {"origin": "10.0.1.0/24"}}, {"exists": {"field": "year"}},
            {"rank_feature": {"field": "fame", "saturation": {"pivot": 9}}}, {"rank_feature": {"field": "topics.home", "linear": {}}},
            {"match": {"blurb": "oak sale"}}, {"match_phrase": {"blurb": "sale for sale"}}, {"match": {"blurb.even": "sale"}},
            {"script_score": {"query": {"match": {"title": "oak"}}, "script": {"id": "by-rank"}}},
        ]
        others += [{"_source": False, "suggest": {"it": {"prefix": "oak", "completion": {"field": "offer", "contexts": {"room": "hall"}}}}}]
    if version >= 9:
        queries += [{"match": {"title.once": "oak table"}}, {"prefix": {"story.starts": "ta"}}]
    return [
        *map(ranked, queries),
        *({"query": {"exists": {"field": it}}, "sort": [{it: "desc"}, "number"], "size": 200, "_source": False} for it in sorts),
        {"size": 0, "aggs": aggregations},
        *others,
        ranked({"match": {"title": "couch"}}) | {"highlight": {"fields": {"title": {}}}},
    ]


PICTURES = {
    "settings": {"number_of_shards": 16, "knn": True},
    "mappings": {"properties": typed(number="integer", message="text") | {
        "look": {"type": "knn_vector", "dimension": 4},
        "views": {"type": "nested", "properties": {"look": {"type": "knn_vector", "dimension": 4, "space_type": "cosinesimil"}}},
    }},
}


def picture(number):
    dice = random.Random(number)
    vector = lambda: [dice.randrange(1, 256) / 4 for _ in range(4)]
    return {"number": number, "look": vector()} | ({"views": [{"look": vector()}, {"look": vector()}]} if number < 50 else {})


def searches_of_pictures(version):
    """Any codebook gives these the same answers, since they look for a stored vector, or among so few that all are compared."""
    nearest = lambda field, vector, k, **more: {"knn": {field: {"vector": vector, "k": k, **more}}}
    queries = [nearest("look", picture(number)["look"], 1) for number in range(0, 5000, 250)]
    queries += [
        nearest("look", [30, 30, 30, 30], 10, filter={"range": {"number": {"lt": 200}}}),
        {"nested": {"path": "views", "query": nearest("views.look", picture(7)["views"][1]["look"], 3)}},
    ]
    return [ranked(query) for query in queries if version >= 10]


def delicate_fields(version):
    """The fields of `shop` whose analyzers cut their texts in ways that a later version may correct, with those texts."""
    fields = dict.fromkeys(["sku.parts", "sku.graph", "sku.cut", "sku.replaced"] * (version >= 6), SKUS)
    fields |= dict.fromkeys(["title.stems", "title.few._2gram", "title.lines"] * (version >= 10), TITLES)
    fields |= dict.fromkeys(["title.grams._2gram"] * (version >= 10), TITLES[3:5])
    return fields | dict.fromkeys(["title.lax", "typed._2gram"] * (version >= 9), TITLES)
