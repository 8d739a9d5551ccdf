#!/usr/bin/env python3
"""Compares the hits and scores of searches of a catalogue with synonyms and a `search_as_you_type` with OpenSearch's. See README.md."""

import argparse
import collections
import json
import math
import random
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from analyzers import send

RECORD = Path(__file__).parent / "../../crates/epochal/tests/api/recorded/catalogue.ndjson"

# Of the searches under one pair of analyzers.
MAX_EXCUSED = 0.03

SINGLE = ["sofa, couch, settee", "grey, gray", "rug, carpet", "telly => tv"]
SEVERAL = SINGLE + ["nightstand, bedside table", "tv, television set", "dresser, chest of drawers", "ny, new york, big apple city",
                    "retinol, vitamin a", "lounger => deck chair"]
# A stemmer makes some of these alike.
FORMS = ["chair, chairs", "rug, rugs, carpet", "lamp, lamps, lights", "tv, tvs, television set"]
NOUNS = ["sofa", "couch", "settee", "rug", "carpet", "nightstand", "bedside table", "table", "tv", "telly", "television set", "dresser",
         "chest of drawers", "chest", "lounger", "deck chair", "chair", "chairs", "lamp", "desk", "bed", "bench", "stand", "set",
         "cabinet", "tablecloth", "retinol", "vitamin a", "vitamin c", "ny", "new york", "big apple city", "contemporary upholstered"]
ADJECTIVES = ["oak", "red", "grey", "gray", "green", "new", "big", "soft", "solid", "pine", "coffee", "corner", "2", "36"]
FILLERS = ["the", "of", "a", "with", "and", "for"]
# An unfinished word can be one of the others.
STOP_WORDS = [*FILLERS, "an", "be"]

# The filters of documents, and those of searches. `graph` and `flat` have the rules of several words.
ANALYSES = {
    "plain": ([], []),
    "stop": (["stop"], ["stop"]),
    "stems": (["stop", "porter_stem"], ["stop", "porter_stem"]),
    "single": ([], ["single"]),
    "single both": (["single"], ["single"]),
    "single stop both": (["single", "stop"], ["single", "stop"]),
    "graph": ([], ["graph"]),
    "graph stop": (["stop"], ["graph", "stop"]),
    "stop graph": (["stop"], ["stop", "graph"]),
    "flat": ([], ["flat"]),
    "flat indexed": (["flat"], []),
    "flat both": (["flat"], ["flat"]),
    "flat stop both": (["flat", "stop"], ["flat", "stop"]),
    "stop flat both": (["stop", "flat"], ["stop", "flat"]),
    "graph indexed": (["graph"], []),
    "graph both": (["graph"], ["graph"]),
    "stop graph both": (["stop", "graph"], ["stop", "graph"]),
    "stop single both": (["stop", "single"], ["stop", "single"]),
    "forms stems": (["porter_stem"], ["forms", "porter_stem"]),
}


def definition(kept, asked):
    filters = {
        "single": {"type": "synonym", "synonyms": SINGLE},
        "graph": {"type": "synonym_graph", "synonyms": SEVERAL, "lenient": True},
        "flat": {"type": "synonym", "synonyms": SEVERAL, "lenient": True},
        "forms": {"type": "synonym_graph", "synonyms": FORMS},
    }
    analyzers = {name: {"tokenizer": "standard", "filter": ["lowercase", *names]} for name, names in [("kept", kept), ("asked", asked)]}
    text = {"type": "text", "analyzer": "kept", "search_analyzer": "asked"}
    fields = {"title": text, "about": text, "box": text | {"type": "search_as_you_type"}, "brand": {"type": "keyword"}, "price": {"type": "double"}}
    return {"settings": {"analysis": {"filter": filters, "analyzer": analyzers}}, "mappings": {"properties": fields}}


def words(draw, least, most):
    pieces = (draw.choice(draw.choices([NOUNS, ADJECTIVES, FILLERS], [5, 4, 2])[0]) for _ in range(draw.randint(least, most)))
    return " ".join(pieces)


def product(draw):
    title = words(draw, 1, 5)
    return {"title": title, "box": title, "about": words(draw, 3, draw.choice([8, 40])), "brand": draw.choice(ADJECTIVES), "price": draw.randrange(40)}


def search(draw, products):
    """A text, as much of it as is sent, a kind of search for that, and its query."""
    def some(**choices):
        return {key: draw.choice(values) for key, values in choices.items() if draw.random() < 0.3}

    title = draw.choice(products)["title"].split()
    text = " ".join(title[draw.randrange(len(title)) :][: draw.randint(1, 4)]) if draw.random() < 0.7 else words(draw, 1, 3)
    typed = text[: len(text) - draw.randrange(len(text.split()[-1]))]
    field = draw.choice(["title", "about", "box", "box._2gram", "box._3gram"])
    fields = draw.choice([{}, {"fields": ["*"]}, {"fields": ["title^2", "box*"], "lenient": True}])
    kind = draw.choice(["best_fields", "most_fields", "cross_fields", "phrase", "phrase_prefix", "bool_prefix"])
    if kind == "cross_fields":
        # With shingles among them, OpenSearch analyzes the text for whichever field has the lowest hash.
        fields = {"fields": ["title^2", "about", "box"]}
    slop = draw.randint(1, 3)
    syntax = draw.choice([text, f'"{text}"', f'"{text}"~{slop}', f"{typed}*"])
    form = "prefix" if "*" in syntax else "slop" if "~" in syntax else "phrase" if '"' in syntax else "words"
    options = some(default_operator=["and"], analyze_wildcard=[True])
    boxes = ["box", "box._2gram", "box._3gram"]
    kind, query = draw.choice([
        (f"match {field}", {"match": {field: {"query": text, **some(operator=["and"])}}}),
        (f"phrase {field}", {"match_phrase": {field: text}}),
        (f"slop {field}", {"match_phrase": {field: {"query": text, "slop": slop}}}),
        (f"phrase_prefix {field}", {"match_phrase_prefix": {field: typed}}),
        (f"sloppy_prefix {field}", {"match_phrase_prefix": {field: {"query": typed, "slop": slop}}}),
        (f"bool_prefix {field}", {"match_bool_prefix": {field: {"query": typed, **some(operator=["and"])}}}),
        ("bool_prefix boxes", {"multi_match": {"query": typed, "type": "bool_prefix", "fields": boxes}}),
        (f"all {kind}", {"multi_match": {"query": typed if "prefix" in kind else text, "type": kind, **fields, **some(operator=["and"], tie_breaker=[0.3])}}),
        (f"all query_string {form}", {"query_string": {"query": syntax, **fields, **options}}),
        (f"all simple {form}", {"simple_query_string": {"query": syntax, **fields, **options}}),
    ])
    return text, typed if "prefix" in kind else text, kind, query


def excuse(kept, asked, whole, text, kind):
    """The line of docs/compatibility.md by which the answers to a search may differ, if there is one."""
    def has(rules):
        return any(re.search(rf"\b{part.strip()}\b", f"{text}, {whole}") for rule in rules for part in re.split(",|=>", rule))

    stop_words = [word in STOP_WORDS and "stop" in asked for word in text.split()]
    is_phrase = re.search("phrase|slop", kind)
    in_shingles = re.search("all|gram|boxes", kind)
    # After `stop`, the rule of "vitamin a" is one of "vitamin".
    is_long = has([*SEVERAL[len(SINGLE) :], "vitamin"]) and {"graph", "flat", "forms"} & {*asked, *kept}
    if is_phrase and re.search("all|box", kind) and (stop_words[-1] or stop_words[0] and "prefix" in kind):
        return "a stop word at an end of a phrase"
    if is_long and len(asked) > 1 and asked[1] == "stop" and (any(stop_words) or has(["retinol", "dresser"])):
        return "a stop word in a graph"
    if is_phrase and asked == ["stop", "graph"] != kept and any(stop_words[:-1]) and has([*SEVERAL, "vitamin"]):
        return "a stop word before a synonym"
    if is_long and is_phrase and {"graph", "forms"} & {*asked} and (re.search("gram", kind) or kept and in_shingles):
        return "readings in shingles"
    if {"graph", "flat"} & {*kept} and is_long and (is_phrase or "prefix" in kind):
        return "indexed synonyms of several words"
    return None


def scores(url, index, query):
    answer = send(url, "POST", f"/{index}/_search", {"query": query, "size": 10000, "_source": False})
    return str(answer["error"])[:200] if "error" in answer else {hit["_id"]: hit["_score"] for hit in answer["hits"]["hits"]}


def fields_of(kind, query):
    """The texts that a search looks at. `box` is the title again."""
    if kind.startswith("all"):
        (options,) = query.values()
        return ["title"] if "box*" in options.get("fields", []) else ["title", "about"]
    return ["about" if "about" in kind else "title"]


def may_be_found(product, fields, text):
    """Whether some word of a product begins like one of a text's, or has a rule of synonyms in common with it."""
    def related(words):
        rules = [set(re.findall(r"\w+", rule)) for rule in SEVERAL]
        return {*words, *(word for rule in rules if any(it.startswith(tuple(words)) for it in rule) for word in rule)}

    has = " ".join(product[field] for field in [*fields, "brand"]).split()
    return any(word.startswith(wanted.rstrip("s") or wanted) for wanted in related(text.split()) for word in has)


def repeats_a_word(url, index, product, fields, text):
    """Whether its synonyms give a product one of a text's words twice at one position, which Lucene counts twice."""
    for field in fields:
        tokens = send(url, "POST", f"/{index}/_analyze", {"field": field, "text": product[field]})["tokens"]
        places = [(it["token"], it["position"]) for it in tokens if it["token"] in text.split()]
        if len(set(places)) < len(places):
            return True
    return False


def readings(words):
    """Each way to read some words by the rules of `graph`."""
    sides = [[side.split(", ") for side in rule.split(" => ")] for rule in SEVERAL]
    rules = {phrase: rule[-1] for rule in sides for phrase in rule[0]}
    if not words:
        return [""]
    size = max((it for it in range(1, len(words) + 1) if " ".join(words[:it]) in rules), default=1)
    first = " ".join(words[:size])
    return [f"{it} {rest}".strip() for it in rules.get(first, [first]) for rest in readings(words[size:])]


def hits_of_readings(url, index, text, kind, query):
    """What a phrase finds if each of its readings is sent by itself, which spares OpenSearch the graph that `stop` has broken."""
    ((name, body),) = query.items()
    ((_, options),) = body.items()
    options = (options if isinstance(options, dict) else {}) | {"analyzer": "kept"}
    field = "about" if "about" in kind else "title"
    return {key for it in readings(text.split()) for key in scores(url, index, {name: {field: options | {"query": it}}})}


def difference(theirs, ours):
    """What differs, and a document for which it does."""
    if isinstance(theirs, str) or isinstance(ours, str):
        return None if type(theirs) is type(ours) else ("refused there" if isinstance(theirs, str) else "refused here", None)
    if missed := theirs.keys() - ours.keys():
        return "missed", min(missed)
    if added := ours.keys() - theirs.keys():
        return "added", min(added)
    unlike = [key for key in theirs if not math.isclose(theirs[key], ours[key], rel_tol=1e-4)]
    return ("scores", min(unlike)) if unlike else None


def load(urls, index, analysis, products):
    """Gives the products that OpenSearch takes to both. It refuses some whose shingles' offsets go backwards."""
    products = dict(enumerate(products))
    for url in urls[0], *urls:
        send(url, "DELETE", f"/{index}", None)
        created = send(url, "PUT", f"/{index}", definition(*analysis))
        assert created.get("acknowledged"), created
        lines = "".join(f'{{"index":{{"_id":"{key}"}}}}\n{json.dumps(it)}\n' for key, it in products.items())
        items = send(url, "POST", f"/{index}/_bulk?refresh=true", lines)["items"]
        refused = [int(item["index"]["_id"]) for item in items if "error" in item["index"]]
        assert url == urls[0] or not refused, items
        products = {key: it for key, it in products.items() if key not in refused}
    return products


def compare(urls, name, args):
    """Prints what differs under one pair of analyzers. Gives how many searches do, and a record of OpenSearch's answers."""
    draw, index = random.Random(f"{args.seed} {name}"), f"{args.prefix}-{name.replace(' ', '-')}"
    products = load(urls, index, ANALYSES[name], [product(draw) for _ in range(args.products)])
    searches = [search(draw, list(products.values())) for _ in range(args.searches)]
    with ThreadPoolExecutor(3) as pool:
        answers = list(pool.map(lambda it: [scores(url, index, it[-1]) for url in urls], searches))

    kinds, excused, record = collections.defaultdict(list), collections.Counter(), []
    for (whole, text, kind, query), (theirs, ours) in zip(searches, answers):
        fields = fields_of(kind, query)

        def text_of(key, fields=fields):
            return " | ".join(products[int(key)][field] for field in fields)

        if "Can only use span prefix queries" in str(theirs) and not isinstance(ours, str):
            excused["refused by OpenSearch"] += 1
            continue
        if (reason := excuse(*ANALYSES[name], whole, text, kind)) and isinstance(theirs, dict) and isinstance(ours, dict):
            excused[reason] += bool(difference(theirs, ours))
            if name == "graph stop" and re.fullmatch(r"(phrase|slop)\w* (title|about|box)", kind):
                # Wherever the two differ, the readings by themselves must give our answer.
                right = hits_of_readings(urls[0], index, text, kind, query)
                theirs, ours = (dict.fromkeys(it, 1) for it in [theirs.keys() & ours.keys() | right & {*theirs, *ours}, ours])
            else:
                # Even so, a text that has the very words must be found if OpenSearch finds it, and none without any of them.
                strangers = {key: 1 for key in ours.keys() - theirs.keys() if not may_be_found(products[int(key)], fields, text)}
                typed = f" {text}" if "prefix" in kind else f" {text} "
                theirs = {key: 1 for key in theirs if typed in f" {text_of(key)} "}
                ours = {key: 1 for key in ours if key in theirs} | strangers
        elif re.search("phrase|slop", kind) and (difference(theirs, ours) or [None])[0] == "scores":
            # BM25 gives twice the frequency less than twice the score.
            unlike = [key for key in theirs if difference({key: theirs[key]}, {key: ours[key]}) and theirs[key] / 2 < ours[key] < theirs[key] * 2]
            repeating = [key for key in unlike if repeats_a_word(urls[0], index, products[int(key)], fields, text)]
            excused["a word twice at one position"] += bool(repeating)
            ours |= {key: theirs[key] for key in repeating}
        elif theirs and isinstance(theirs, dict):
            record.append([query, theirs])
        if found := difference(theirs, ours):
            what, key = found
            shown = f"{text_of(key)!r}: {theirs.get(key)} there, {ours.get(key)} here" if key else f"{theirs!s:.200}, {ours!s:.200}"
            kinds[kind, what].append((json.dumps(query), shown))
    for url in [] if args.keep else urls:
        send(url, "DELETE", f"/{index}", None)
    if excused.total() > MAX_EXCUSED * len(searches) + 5:
        kinds["any", "too many are excused"].append(("", ""))
    unlike = sum(map(len, kinds.values()))
    print(f"{name}: {unlike} of {len(searches)} differ, beside {dict(+excused) or 'none'} that may")
    for (kind, what), cases in sorted(kinds.items()):
        print(f"{len(cases):4} {kind}, {what}:", *min(cases, key=lambda case: len(case[0])))
    return unlike, {"name": name, "definition": definition(*ANALYSES[name]), "products": products, "searches": record}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--opensearch", default="http://127.0.0.1:9200")
    parser.add_argument("--epochal", required=True)
    parser.add_argument("--searches", type=int, default=500, help="how many each pair of analyzers gets")
    parser.add_argument("--products", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", nargs="*", default=list(ANALYSES), choices=ANALYSES, help="some pairs of analyzers")
    parser.add_argument("--prefix", default="catalogue", help="what the names of the indexes begin with")
    parser.add_argument("--keep", action="store_true", help="leave the indexes, to look into a difference")
    parser.add_argument("--record", action="store_true", help="keep OpenSearch's answers for `cargo test`")
    args = parser.parse_args()
    outcomes = [compare([args.opensearch, args.epochal], name, args) for name in args.only]
    if args.record:
        RECORD.write_text("".join(json.dumps(record, separators=(",", ":")) + "\n" for _, record in outcomes))
    return any(unlike for unlike, _ in outcomes)


if __name__ == "__main__":
    sys.exit(main())
