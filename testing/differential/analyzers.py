#!/usr/bin/env python3
"""Compares Epochal's tokens and hits with OpenSearch's, for every tokenizer, filter and analyzer. See README.md."""
import argparse
import json
import math
import pathlib
import random
import sys
import urllib.error
import urllib.request

RECORD = pathlib.Path(__file__).resolve().parents[2] / "crates/source/tests/analyzers.jsonl"
INDEX = "analyzers"

SHOP = "The Joiner's 2 oak-chairs,  and a Crème TABLE of the"
HTML = ('<p class="a>b">Oak<b>en</b> &amp; pine&nbsp;caf&eacute;</p><!-- no -->a < b<br/>x&#65;&#x42; &bad; '
        "<script>if (a<b) c</script>end")
CODES = "Wi-Fi - PowerShot XL-500-42-b (oak) O'Neil's 3.5mm"
CJK = "東京タワー の ﾃﾚﾋ ＴＶ 한국어 sofa椅子 桌 www"
LANGUAGES = {
    "danish": "Stolene og bordene er hvide", "dutch": "De fietsen en het kind, fiets stoelen",
    "english": SHOP, "finnish": "Tuolit ja pöydät ovat tällä", "german": "Die Stühle und Tische aus Eichenhoelzern, Füße, Feuer",
    "french": "L'armoire et les chevaux d'été, qu'une créatrice", "hungarian": "Az első székek és asztalok",
    "italian": "Dell'armadio e le sedie bianche", "norwegian": "Stolene og bordene er hvite",
    "portuguese": "As cadeiras e os lençóis, colchões", "russian": "Белые стулья и столы сегодня",
    "spanish": "Las sillas y los lápices franceses", "swedish": "Stolarna och borden är vita",
}
# Random texts are made of these.
PIECES = ["oak", "Chairs", "the", "of", "a", "L'été", "Straße", "feuer", "2", "3.5", "x1", "Wi-Fi", "東京", "タワー", "한국", "é",
          "“q”", "tables", "tables", "&", "/", "-", ",", "'s", " ", " ", " ", " ", " ", " ", "\n", "<b>", "</p>", "&amp;"]


def of(kind, **options):
    return {"type": kind, **options}


def cases():
    """Each is a request, with a text that shows what it does."""
    for name in ["standard", "simple", "stop", "keyword", "whitespace", "pattern", "snowball"]:
        yield {"analyzer": name, "text": SHOP}
    for name, text in [*LANGUAGES.items(), ("cjk", CJK), ("standard", CJK + " 3.5 ภาษา 👍"), ("stop", ["oak of", "the pine"])]:
        yield {"analyzer": name, "text": text}
    for tokenizer in [
        "letter", "lowercase", "edge_ngram", of("ngram", min_gram=4, max_gram=5, token_chars=["letter", "digit"]),
        of("edge_ngram", min_gram=2, max_gram=4, token_chars=["letter", "custom"], custom_token_chars="-"),
        of("edge_ngram", min_gram=3, max_gram=5, token_chars=["punctuation", "symbol", "whitespace"]),
        of("char_group", tokenize_on_chars=["whitespace", "-", "\\n"]), of("pattern", pattern=",\\s*"),
        of("pattern", pattern="(\\w+)-(\\w+)", group=2), of("path_hierarchy", delimiter=","),
    ]:
        yield {"tokenizer": tokenizer, "text": SHOP}
    yield {"tokenizer": "ngram", "text": "a 𐐀é"}
    yield {"tokenizer": "path_hierarchy", "text": "/home//chairs/"}
    for filters in [
        ["uppercase", "reverse"], ["edge_ngram"], [of("edge_ngram", min_gram=2, max_gram=3, preserve_original=True)],
        [of("ngram", min_gram=4, max_gram=5)], [of("ngram", min_gram=4, max_gram=4, preserve_original=True)], ["shingle"],
        ["stop", of("shingle", max_shingle_size=3)], [of("shingle", token_separator="", output_unigrams=False)],
        ["stop", of("shingle", min_shingle_size=3, max_shingle_size=4, output_unigrams=False, filler_token="")],
        [of("length", min=6), of("shingle", output_unigrams=False, output_unigrams_if_no_shingles=True)],
        [of("asciifolding", preserve_original=True), "shingle"], [of("stop", stopwords=["THE", "Oak"], ignore_case=True)],
        ["lowercase", "keyword_repeat", "porter_stem", of("unique", only_on_same_position=True)],
        ["lowercase", "keyword_repeat", of("snowball", language="English"), "remove_duplicates"], ["lowercase", "unique"],
        [of("length", min=2, max=5), of("truncate", length=3)], [of("stemmer", language="minimal_english")],
        [of("keyword_marker", keywords=["chairs"]), of("stemmer_override", rules=["oak, 2 => wood"]), "stemmer"],
        [of("pattern_replace", pattern="([aeiou])(.)", replacement="$2\\$$1")], ["elision", "german_normalization"],
        ["lowercase", of("synonym", synonyms=["oak => timber, wood", "table => desk"])],
        ["lowercase", of("synonym_graph", synonyms=["oak chairs, seats", "table => writing desk"])],
    ]:
        yield {"tokenizer": "standard", "filter": filters, "text": SHOP}
    for kind in ["word_delimiter", "word_delimiter_graph"]:
        for options in [
            {}, {"preserve_original": True, "catenate_all": True, "catenate_words": True, "catenate_numbers": True},
            {"split_on_case_change": False, "split_on_numerics": False, "stem_english_possessive": False},
            {"generate_word_parts": False, "catenate_words": True}, {"protected_words": ["Wi-Fi"], "type_table": [". => DIGIT"]},
        ]:
            if kind.endswith("graph") or "generate_word_parts" not in options:
                yield {"tokenizer": "whitespace", "filter": [of(kind, **options), "lowercase"], "text": CODES}
    yield {"tokenizer": "whitespace", "filter": [of("word_delimiter_graph", catenate_all=True), "flatten_graph"], "text": CODES}
    yield {"tokenizer": "standard", "filter": ["cjk_width", of("cjk_bigram", output_unigrams=True)], "text": CJK}
    yield {"tokenizer": "keyword", "filter": ["cjk_width"], "text": "ﾃﾚﾋﾞ ﾊﾟﾝ ｱﾞ ＴＶ"}
    yield {"tokenizer": "keyword", "filter": ["trim", "asciifolding"], "text": " “Crème” – ① "}
    yield {"filter": ["lowercase", "asciifolding"], "text": SHOP}
    for char_filters, text in [
        (["html_strip"], HTML), ([of("html_strip", escaped_tags=["b"])], HTML),
        ([of("mapping", mappings=["oak => o", "oak- => timber\\u0020", "' =>", "2 => two"])], SHOP),
        ([of("pattern_replace", pattern="(\\w+)-(?:\\w)", replacement="$1")], SHOP),
        (["html_strip", of("mapping", mappings=["& => and"])], HTML),
    ]:
        for tokenizer in ["keyword", "whitespace"]:
            yield {"char_filter": char_filters, "tokenizer": tokenizer, "text": text}


def send(url, method, path, body):
    data = body if isinstance(body, str) else json.dumps(body)
    request = urllib.request.Request(url + path, body and data.encode(), {"Content-Type": "application/json"}, method=method)
    try:
        return json.load(urllib.request.urlopen(request))
    except urllib.error.HTTPError as error:
        return {"error": error.read().decode()}


def analyze(url, request):
    answer = send(url, "POST", "/_analyze", request)
    shown = "{token}|{position}+{length}|{start_offset}-{end_offset}|{type}"
    return answer.get("error") or [shown.format(**it, length=it.get("positionLength", 1)) for it in answer["tokens"]]


def definition(case):
    """An index whose field `text` is analyzed as in the case. Synonyms are for its searches only."""
    analysis = {}

    def named(section, stage):
        if isinstance(stage, str):
            return stage
        name = f"stage{len(analysis.setdefault(section, {}))}"
        analysis[section][name] = stage
        return name

    stages = {key: [named(key, stage) for stage in case.get(key, [])] for key in ["char_filter", "filter"]}
    if "analyzer" in case:
        field = {"type": "text", "analyzer": case["analyzer"]}
    elif "tokenizer" in case:
        analysis["analyzer"] = {"mine": {"tokenizer": named("tokenizer", case["tokenizer"]), **stages}}
        has_synonyms = "synonyms" in json.dumps(case)
        field = {"type": "text", "analyzer": "standard" if has_synonyms else "mine", "search_analyzer": "mine"}
    else:
        analysis["normalizer"] = {"mine": stages}
        field = {"type": "keyword", "normalizer": "mine"}
    return {"settings": {"number_of_shards": 1, "analysis": analysis}, "mappings": {"properties": {"text": field}}}


def search(url, request):
    answer = send(url, "POST", f"/{INDEX}/_search", {**request, "size": 1000, "_source": False})
    return answer.get("error") or {hit["_id"]: hit["_score"] for hit in answer["hits"]["hits"]}


def agree(theirs, ours):
    if not (isinstance(theirs, dict) and isinstance(ours, dict)):
        return theirs == ours
    return theirs.keys() == ours.keys() and all(math.isclose(theirs[id], ours[id], rel_tol=1e-4) for id in theirs)


def compare(urls, ask, requests):
    """Prints the shortest request whose answers differ, and tells how many do."""
    answers = [(request, *(ask(url, request) for url in urls)) for request in requests]
    unlike = [answer for answer in answers if not agree(*answer[1:])]
    if unlike:
        request, theirs, ours = min(unlike, key=lambda answer: len(str(answer[0])))
        print(f"{len(unlike)} differ, as {request}\n  OpenSearch {str(theirs)[:300]}\n  Epochal    {str(ours)[:300]}")
    return len(unlike)


def compare_searches(urls, case, texts, queries):
    lines = "".join(json.dumps({"index": {"_id": id}}) + "\n" + json.dumps({"text": text}) + "\n" for id, text in enumerate(texts))
    for url in urls:
        send(url, "DELETE", f"/{INDEX}", None)
        assert send(url, "PUT", f"/{INDEX}", definition(case)).get("acknowledged"), case
        assert not send(url, "POST", f"/{INDEX}/_bulk?refresh=true", lines)["errors"], case
    different = compare(urls, search, queries)
    if different:
        print(f"  under {case}")
    return different


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--opensearch", default="http://127.0.0.1:9200")
    parser.add_argument("--epochal", help="without it, OpenSearch's tokens are recorded for `cargo test`")
    parser.add_argument("--texts", type=int, default=200, help="how many random texts and searches each case gets")
    args = parser.parse_args()
    if not args.epochal:
        lines = (json.dumps([case, analyze(args.opensearch, case)], ensure_ascii=False) + "\n" for case in cases())
        RECORD.write_text("".join(lines))
        return False

    urls = [args.opensearch, args.epochal]
    draw = random.Random(0)
    compared = unlike_tokens = unlike_hits = 0

    def text(most):
        return "".join(draw.choices(PIECES, k=draw.randint(1, most)))

    def query(case):
        kind, options = draw.choice([("match", {}), ("match", {"operator": "and"}), ("match_phrase", {})])
        words = text(3)
        # Lucene counts a word twice that is twice at one position, and Epochal once.
        tokens = [token.rsplit("|", 2)[0] for token in analyze(args.opensearch, {**case, "text": words})]
        return {"query": {kind: {"text": {"query": words, **options}}}} if len(set(tokens)) == len(tokens) else query(case)

    for case in cases():
        texts = [text(12) for _ in range(args.texts)]
        compared += len(texts)
        unlike_tokens += compare(urls, analyze, [{**case, "text": text} for text in texts])
        unlike_hits += compare_searches(urls, case, texts, [query(case) for _ in texts])
    print(f"Of {compared} texts, {unlike_tokens} differ. Of as many searches, {unlike_hits} do.")
    return unlike_tokens + unlike_hits > 0


if __name__ == "__main__":
    sys.exit(main())
