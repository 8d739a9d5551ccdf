#!/usr/bin/env python3
"""Compares the tokens of generated patterns and `word_delimiter` filters with OpenSearch's. See README.md."""
import argparse
import collections
import json
import random
import re
import sys

from analyzers import RECORD, analyze, of

LETTERS = [*"aabbcABKks0129_-. ,&]#/üÜßẞſİıéµ½٣東", "\n", "\n", "\r\n", "\r", "\t", "\x85", "\u2028", "\xa0", "\u0301", "\u212a"]
PLAIN = [*"aabbcAKsi012_- ,&]}#/<>~üÜßµ", r"\.", r"\-", r"\ ", r"\n", r"\r", r"\t", r"\x41", r"\x{fc}", r"\u00dc", r"\0141", r"\cJ",
         r"\Qa.\E", r"\Q-\E", r"\<", r"\ü", r"\\"]
SETS = [r"\d", r"\D", r"\w", r"\W", r"\s", r"\S", r"\h", r"\H", r"\v", r"\V", r"\pL", r"\PN"]
PROPERTIES = ("L Lu Ll M N Nd P Z IsL IsLu Lower Upper Alpha Alnum Digit Punct Graph Print Blank Cntrl XDigit Space ASCII IsLatin "
              "IsHan sc=Greek gc=Nd IsAlphabetic IsLowercase IsPunct IsDigit IsWhite_Space javaLowerCase javaWhitespace LD").split()
ASSERTIONS = ["^", "^", "$", "$", r"\b", r"\b", r"\B", r"\A", r"\z", r"\Z"]
INLINE_FLAGS = ["i", "iu", "U", "iU", "m", "s", "d", "md", "x", "-i", "-u", "i-U"]
FLAGS = "CASE_INSENSITIVE CASE_INSENSITIVE UNICODE_CASE UNICODE_CHARACTER_CLASS MULTILINE DOTALL UNIX_LINES COMMENTS LITERAL".split()
QUANTIFIERS = ["*", "+", "+", "?", "*?", "+?", "??", "{2}", "{1,2}", "{0,2}?", "{2,}", "{0}"]
SWITCHES = ("generate_word_parts generate_number_parts catenate_words catenate_numbers catenate_all preserve_original "
            "split_on_case_change split_on_numerics stem_english_possessive").split()
TYPES = ["LOWER", "UPPER", "ALPHA", "DIGIT", "ALPHANUM", "SUBWORD_DELIM"]
PARTS = ["a", "bc", "D", "EF", "1", "23", "'s", *"--  ,.%½²ºªµʰǅⅧ①é東", "\u0301"]


def character_class(draw, depth=0):
    def member():
        return draw.choice([
            draw.choice(PLAIN), draw.choice(PLAIN), named_set(draw), draw.choice(["a-c", "A-Z", "0-9", "à-ÿ", "+--", "j-t"]),
            draw.choice(["-", "--", "&&", "&&", "~~", "^", ".", "$", "[:alpha:]"]),
            character_class(draw, depth + 1) if depth < 2 and draw.random() < 0.5 else "b",
        ])

    return draw.choice(["[", "[", "[^"]) + "".join(member() for _ in range(draw.randint(1, 4))) + "]"


def named_set(draw):
    return draw.choice([draw.choice(SETS), "\\%s{%s}" % (draw.choice("ppP"), draw.choice(PROPERTIES))])


def pattern(draw, groups, depth=0):
    """Adds to `groups` what a replacement may call each of its groups."""
    def group():
        opening = draw.choice(["(", "(", f"(?<g{len(groups)}>", "(?:", f"(?{draw.choice(INLINE_FLAGS)}:"])
        if not opening.endswith(":"):
            groups.append(f"${len(groups)}" if opening == "(" else "${g%d}" % len(groups))
        return opening + pattern(draw, groups, depth + 1) + ")"

    def item():
        kind = draw.random()
        if kind < 0.15:
            return draw.choice(ASSERTIONS)
        if kind < 0.2:
            return f"(?{draw.choice(INLINE_FLAGS)})"
        plain = [draw.choice(PLAIN), draw.choice("ab."), named_set(draw), character_class(draw)]
        return (group() if kind < 0.4 and depth < 2 else draw.choice(plain)) + draw.choice(["", draw.choice(QUANTIFIERS)])

    return "|".join("".join(item() for _ in range(draw.randint(1, 3))) for _ in range(draw.choice([1, 1, 2])))


def pattern_request(draw):
    groups = ["$0"]
    options = {"pattern": pattern(draw, groups), "flags": "|".join(draw.sample(FLAGS, draw.choice([0, 0, 1, 2, 3])))}
    replace = of("pattern_replace", **options, replacement=f"<{draw.choice(groups)}\\${draw.choice(groups)}1>")
    stages = draw.choice([
        {"tokenizer": "keyword", "filter": [{**replace, "all": draw.random() < 0.8}]},
        {"tokenizer": "keyword", "char_filter": [replace]},
        {"tokenizer": of("pattern", **options, group=draw.randrange(-1, len(groups)))},
    ])
    return {**stages, "text": ["".join(draw.choices(LETTERS, k=draw.randint(1, 9))) for _ in range(3)]}


def delimiter_request(draw):
    options = {switch: draw.random() < 0.6 for switch in draw.sample(SWITCHES, draw.randint(0, 5))}
    if draw.random() < 0.6:
        options["type_table"] = [f"{it} => {draw.choice(TYPES)}" for it in draw.sample("-,.%'1½é①", draw.randint(1, 2))]
    # Where some parts are not generated, `word_delimiter` deliberately has other positions here.
    is_graph = draw.random() < 0.5 or any(switch.startswith("generate") for switch in options)
    delimiter = of("word_delimiter_graph" if is_graph else "word_delimiter", **options)
    return {"tokenizer": "whitespace", "filter": [delimiter], "text": "".join(draw.choices(PARTS, k=draw.randint(1, 9)))}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--opensearch", default="http://127.0.0.1:9200")
    parser.add_argument("--epochal", required=True)
    parser.add_argument("--requests", type=int, default=10_000, help="how many of each kind")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--record", action="store_true", help="keep OpenSearch's tokens for `cargo test`, unless either refuses")
    args = parser.parse_args()
    draw = random.Random(args.seed)
    recorded, differences = [], []
    for generate in [pattern_request, delimiter_request]:
        outcomes, unlike = collections.Counter(), []
        for _ in range(args.requests):
            request = generate(draw)
            theirs, ours = analyze(args.opensearch, request), analyze(args.epochal, request)
            if isinstance(theirs, str):
                outcomes["refused by both" if isinstance(ours, str) else "refused by OpenSearch alone"] += 1
            elif isinstance(ours, str):
                outcomes["refused:" + re.sub(r".*(?= (has|uses|is too) )|\d", "", json.loads(ours)["error"]["reason"], flags=re.S)] += 1
            else:
                recorded.append([request, theirs])
                outcomes["the same" if ours == theirs else "DIFFERENT"] += 1
                unlike += [f"{json.dumps(request, ensure_ascii=False)}\n  OpenSearch {theirs}\n  Epochal    {ours}"] * (ours != theirs)
        print(*sorted(unlike, key=len)[:10], f"{generate.__name__}: {json.dumps(outcomes, indent=2)}", sep="\n")
        differences += unlike
    if args.record:
        RECORD.with_name("stages.jsonl").write_text("".join(json.dumps(it, ensure_ascii=False) + "\n" for it in recorded))
    return bool(differences)


if __name__ == "__main__":
    sys.exit(main())
