#!/usr/bin/env python3
"""An analyzer's list that is given as one string with commas, such as `"stopwords": "the,and"`, is taken for a single word, in silence.

Promised: API.md: "Where this page is silent, do what OpenSearch does", and "Nothing is silently ignored if it could change an answer".
Cause: `Options::items` (crates/source/src/analyzer/settings/options.rs) makes one item of a string. OpenSearch cuts it at commas.
Control: the same lists as arrays. The tokens are those that OpenSearch 3.9 gave for both forms. A 400 passes too.
"""
from rig import *

CASES = [
    ("filter", {"type": "stop"}, "stopwords", "the,and", "the table and chair", ["table", "chair"]),
    ("filter", {"type": "elision"}, "articles", "l,d", "l'eau d'or", ["eau", "or"]),
    ("filter", {"type": "word_delimiter"}, "protected_words", "wi-fi,x-y", "wi-fi", ["wi-fi"]),
    ("filter", {"type": "stemmer_override"}, "rules", "mice=>mouse,feet=>foot", "mice feet", ["mouse", "foot"]),
    ("char_filter", {"type": "mapping"}, "mappings", "a=>b,e=>f", "ae", ["bf"]),
]


def body(cluster):
    def tokens(index, section, stage, text):
        analysis = {section: {"own": stage}, "analyzer": {"a": {"tokenizer": "whitespace", section: ["own"]}}}
        if cluster.ask("PUT", f"/{index}", {"settings": {"analysis": analysis}})[0] == 400:
            return None
        return [it["token"] for it in cluster.must("POST", f"/{index}/_analyze", {"analyzer": "a", "text": text})["tokens"]]

    wrong = []
    for section, stage, option, items, text, expected in CASES:
        assert tokens(f"control-{option}", section, {**stage, option: items.split(",")}, text) == expected, "the control failed"
        if (found := tokens(option, section, {**stage, option: items}, text)) not in (None, expected):
            wrong.append(f'"{option}": "{items}" makes {found} of "{text}"')
    return "; ".join(wrong)


Cluster(23100, "--memory", "1G").attack(body)
