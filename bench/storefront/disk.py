"""Loads Wayfair's WANDS catalogue into Epochal and OpenSearch, and prints what one copy takes on each one's disk.

WANDS (Chen, Liu, Liu, Sun, Baltrunas and Schroeder, 2022; MIT licence) is at https://github.com/wayfair/WANDS.
"""

import argparse
import csv
import json
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

INDEX = "wands"
KEYWORD = {"type": "keyword"}
# Each with the attributes that it is taken from.
FACETS = {
    "colour": ["color"],
    "material": ["primarymaterial", "material", "framematerial"],
    "style": ["dsprimaryproductstyle", "style"],
    "shape": ["shape"],
    "pattern": ["pattern"],
    "origin": ["countryoforigin"],
}
MAPPING = {
    "title": {"type": "text"},
    "description": {"type": "text"},
    "class": {"type": "keyword", "fields": {"words": {"type": "text"}}},
    "category": {"type": "keyword", "fields": {"words": {"type": "text"}}},
    "department": KEYWORD,
    **dict.fromkeys(FACETS, KEYWORD),
    "ratings": {"type": "integer"},
    "rating": {"type": "float"},
    "reviews": {"type": "integer"},
}
NUMBERS = {
    "ratings": "rating_count",
    "rating": "average_rating",
    "reviews": "review_count",
}
BULK = 500
# Both have flushed and merged once their sizes have stood still for so long.
SETTLED_SECONDS = 60


def products(path: Path, with_attributes: bool) -> Iterator[tuple[str, dict[str, Any]]]:
    csv.field_size_limit(1 << 30)
    with path.open(newline="") as file:
        for row in csv.DictReader(file, delimiter="\t"):
            attributes = [
                [part.strip() for part in it.partition(":")[::2]]
                for it in row["product_features"].split("|")
            ]
            product = {
                "title": row["product_name"],
                "description": row["product_description"],
                "class": row["product_class"],
                "category": row["category hierarchy"],
                "department": row["category hierarchy"].split(" / ")[0],
                **{
                    facet: sorted({it for name, it in attributes if name in names})
                    for facet, names in FACETS.items()
                },
                **{
                    field: float(row[column])
                    for field, column in NUMBERS.items()
                    if row[column]
                },
                "attributes": row["product_features"] if with_attributes else None,
            }
            yield (
                row["product_id"],
                {field: value for field, value in product.items() if value},
            )


def call(method: str, url: str, body: str = "") -> Any:
    request = urllib.request.Request(
        url, body.encode() or None, {"Content-Type": "application/json"}, method=method
    )
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def load(
    url: str, mapping: dict[str, Any], lines: list[str], is_opensearch: bool
) -> int:
    """Gives the bytes of one copy."""
    call("DELETE", f"{url}/{INDEX}?ignore_unavailable=true")
    settings = {"number_of_shards": 1, "number_of_replicas": 0} if is_opensearch else {}
    call(
        "PUT", f"{url}/{INDEX}", json.dumps({"settings": settings, "mappings": mapping})
    )
    for first in range(0, len(lines), BULK):
        answer = call(
            "POST", f"{url}/{INDEX}/_bulk", "".join(lines[first : first + BULK])
        )
        assert not answer["errors"], answer
    if is_opensearch:
        for action in [
            "_refresh",
            "_forcemerge?max_num_segments=1",
            "_refresh",
            "_flush",
        ]:
            call("POST", f"{url}/{INDEX}/{action}")
    sizes: list[int] = []
    while len(sizes) < SETTLED_SECONDS or len(set(sizes[-SETTLED_SECONDS:])) > 1:
        time.sleep(1)
        sizes.append(
            call("GET", f"{url}/{INDEX}/_stats")["_all"]["primaries"]["store"][
                "size_in_bytes"
            ]
        )
    return sizes[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("products", type=Path, help="WANDS's dataset/product.csv")
    parser.add_argument(
        "--epochal", metavar="URL", help=f"its index `{INDEX}` is replaced"
    )
    parser.add_argument("--opensearch", metavar="URL", help="likewise")
    parser.add_argument(
        "--attributes",
        action="store_true",
        help="also index all of them, as a text of some 200 words",
    )
    parser.add_argument(
        "--mapping", type=Path, help="where to write that, for `footprint`"
    )
    options = parser.parse_args()
    mapping = {
        "properties": MAPPING
        | ({"attributes": {"type": "text"}} if options.attributes else {})
    }
    if options.mapping:
        options.mapping.write_text(json.dumps(mapping))
    lines = [
        f"{json.dumps({'index': {'_id': name}})}\n{json.dumps(product, ensure_ascii=False, separators=(',', ':'))}\n"
        for name, product in products(options.products, options.attributes)
    ]
    for server, url in [
        ("Epochal", options.epochal),
        ("OpenSearch", options.opensearch),
    ]:
        if url:
            size = load(url, mapping, lines, server == "OpenSearch")
            print(
                f"{server}: {size / 1e6:.1f} MB, or {size / len(lines):.0f} bytes for each of {len(lines)} products"
            )


if __name__ == "__main__":
    main()
