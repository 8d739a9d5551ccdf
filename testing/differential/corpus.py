"""The index, and random listings for it, in English that is found on this machine."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

SYNONYMS = [
    "program, software, application",
    "copy, replica",
    "author, copyright holder, licensor",
    "source code, source",
    "epoch => snapshot, watermark",
    "free software foundation => fsf, foundation",
    "node => machine",
    "legal person => legal entity",
]
ANALYSIS = {
    "filter": {
        "same": {"type": "synonym_graph", "synonyms": SYNONYMS},
        "single": {"type": "synonym", "synonyms": ["work, programs", "terms => conditions, terms"]},
        "owner": {"type": "stemmer", "language": "possessive_english"},
        "stems": {"type": "stemmer", "language": "english"},
        "noise": {"type": "stop", "stopwords": ["the", "of", "you"]},
    },
    "analyzer": {
        "folded": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding"]},
        "asked": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "same"]},
        "shop": {"tokenizer": "standard", "filter": ["owner", "asciifolding", "lowercase", "noise", "stems"]},
        "shop_asked": {
            "tokenizer": "standard",
            "filter": ["owner", "asciifolding", "lowercase", "single", "noise", "stems"],
        },
    },
}
FIELDS = {
    "title": {
        "type": "text",
        "fields": {
            "folded": {"type": "text", "analyzer": "folded", "search_analyzer": "asked"},
            "shop": {"type": "text", "analyzer": "shop", "search_analyzer": "shop_asked"},
        },
    },
    "body": {"type": "text", "analyzer": "english"},
    "notes": {"type": "text"},
    "tags": {"type": "keyword", "doc_values": False},
    "category": {"type": "keyword"},
    "seller": {"properties": {"city": {"type": "keyword"}, "stars": {"type": "float"}}},
    "price": {"type": "integer"},
    "sizes": {"type": "long"},
    "weight": {"type": "double"},
    "hash": {"type": "unsigned_long"},
    "widths": {"type": "short"},
    "needs": {"type": "integer", "null_value": 2},
    "listed": {"type": "date"},
    "new": {"type": "boolean"},
    "number": {"type": "integer"},
    "place": {"type": "geo_point"},
}
# A listing's variants, and their offers, have the fields that it has.
NESTED_FIELDS = {name: definition for name, definition in FIELDS.items() if name != "number"}
OFFERS = {"type": "nested", "properties": NESTED_FIELDS}
FIELDS["variants"] = {"type": "nested", "properties": NESTED_FIELDS | {"offers": OFFERS}}
TEXTS = ["title", "title.folded", "title.shop", "body", "notes"]
KEYWORDS = ["tags", "category", "seller.city"]
NUMBERS = ["price", "sizes", "weight", "seller.stars"]
CITIES = ["Zürich", "Zurich", "Malmö", "São Paulo", "Łódź", "Leeds", "York", "New York"]
ACCENTED = "café cafe Crème brûlée façade naïve Straße strasse Ærø œuvre Þór joiner’s señor Dvořák ﬁne".split()


def sentences():
    """From this repository's prose, and from the licences that most Linux systems carry."""
    files = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/*.md"), ROOT / "LICENSE"])
    files += sorted(Path("/usr/share/common-licenses").glob("*"))
    found = set()
    for file in files:
        text = " ".join(file.read_text(errors="replace").split())
        found.update(re.split(r"(?<=[a-z][.?!]) (?=[A-Z])", text))
    return sorted(it for it in found if 30 < len(it) < 400 and re.fullmatch(r"[A-Z][\w ,.;:'\"()?!/-]*[.?!]", it))


class Corpus:
    def __init__(self, rng):
        self.rng = rng
        self.sentences = sentences()
        self.tags = [self.stretch(1).lower() for _ in range(60)]

    def stretch(self, most, text=None):
        """Some words in a row."""
        words = (text or self.rng.choice(self.sentences)).split()
        count = self.rng.randint(1, most)
        start = self.rng.randint(0, max(0, len(words) - count))
        return " ".join(words[start : start + count])

    def value(self, field):
        rng = self.rng
        return {
            "tags": lambda: rng.choice(self.tags),
            "category": lambda: f"c{int(30 ** rng.random())}",
            "seller.city": lambda: rng.choice(CITIES),
            "seller.stars": lambda: rng.randint(10, 50) / 10,
            "price": lambda: 1 + int(5000 ** rng.random()),
            "sizes": lambda: rng.randint(-5, 20),
            "weight": lambda: round(rng.uniform(1.5, 300), rng.randint(0, 4)),
            "listed": lambda: f"2025-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}T{rng.randint(0, 23):02}:30:00Z",
            "hash": lambda: rng.randint(1, 15) * 2**60 + rng.randint(0, 2),
            "widths": lambda: rng.randint(1, 9),
            "needs": lambda: rng.randint(0, 3),
            "new": lambda: rng.random() < 0.2,
            "place": self.point,
        }[field]()

    def coordinates(self):
        """In Yorkshire, or by the date line."""
        lat, lon = self.rng.choice([(54, -1), (54, -1), (-17, 180)])
        return round(lat + self.rng.uniform(-2, 2), 5), round((lon + self.rng.uniform(-2, 2) + 180) % 360 - 180, 5)

    def point(self):
        lat, lon = self.coordinates()
        return self.rng.choice([[lon, lat], f"{lat},{lon}", f"POINT ({lon} {lat})"])

    def listing(self, number):
        rng = self.rng
        # One object may stand without an array around it.
        some = lambda make: rng.choice([make(), *([make() for _ in range(count)] for count in [0, 1, 2, 2, 3, 5])])
        variant = lambda: self.fields(1) | ({"offers": some(lambda: self.fields(0))} if rng.random() < 0.3 else {})
        return {"number": number, **self.fields(5), **({"variants": some(variant)} if rng.random() < 0.5 else {})}

    def fields(self, most_sentences):
        rng, value = self.rng, self.value
        several = lambda make, most: [make() for _ in range(rng.randint(0, most))]
        fields = {
            "title": " ".join([self.stretch(12), *rng.sample(ACCENTED, rng.choice([0, 0, 0, 1]))]),
            "body": " ".join(several(lambda: rng.choice(self.sentences), most_sentences)),
            "notes": several(lambda: self.stretch(6), 3),
            "tags": several(lambda: value("tags"), 4),
            "category": value("category"),
            "seller": {"city": value("seller.city"), "stars": value("seller.stars")},
            "widths": rng.sample(range(1, 10), rng.randint(0, 3)),
            "place": rng.choice([self.point(), self.point(), several(self.point, 3)]),
            "sizes": several(lambda: value("sizes"), 4),
            **{field: value(field) for field in ["price", "weight", "listed", "new", "hash"]},
            "needs": rng.choice([None, *several(lambda: value("needs"), 4)]),
        }
        return {name: it for name, it in fields.items() if rng.random() < 0.92}
