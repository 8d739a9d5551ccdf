"""A generated catalogue of products, and the words that shoppers type to find them."""

import itertools
import random

KEYWORD = {"type": "keyword"}
FACETS = ["category", "maker", "colour", "material", "style", "room", "features", "shipping"]
MAPPING = {
    "title": {
        "type": "text",
        "fields": {"typed": {"type": "text", "analyzer": "prefixes", "search_analyzer": "standard"}},
    },
    "brand": {"type": "text"},
    "description": {"type": "text"},
    "label": {"type": "search_as_you_type"},
    "completion": {"type": "completion"},
    "popularity": {"type": "rank_feature"},
    **{name: KEYWORD for name in [*FACETS, "sku", "seller", "family"]},
    "price": {"type": "integer"},
    "rating": {"type": "double"},
    "sold": {"type": "integer"},
    "listed": {"type": "date"},
    "in_stock": {"type": "boolean"},
    "place": {"type": "geo_point"},
    "variants": {"type": "nested", "properties": {"size": KEYWORD, "colour": KEYWORD, "price": {"type": "integer"}}},
}
ANALYSIS = {
    "filter": {"prefixes": {"type": "edge_ngram", "min_gram": 1, "max_gram": 3}},
    "analyzer": {"prefixes": {"tokenizer": "standard", "filter": ["lowercase", "prefixes"]}},
}
# A second index has only these. It is for the answers that OpenSearch makes depend on its nested objects and its segments.
TEXTS = {"title": {"type": "text"}, "description": {"type": "text"}}
ALIASES = {"in-stock": {"filter": {"term": {"in_stock": True}}}}

SMALL_WORDS = "the and a to of with for this is in your it or any you that on an are from home".split()
IDIOMS = ["living room", "for the home", "easy to clean", "solid wood", "made of", "dining room", "assembly required"]
COLOURS = "black white grey brown blue beige green silver gold red navy cream pink yellow orange purple".split()
SIZES = "xs s m l xl twin full queen king".split()
ONSETS = "b br c ch cl cr d dr f fl g gr h j k l m n p pl pr r s sh sl sp st t th tr v w".split() + ["", ""]
VOWELS = "a e i o u a e i o ea ou ai y".split()
CODAS = "n r l s t m d ck ng st rt nd".split() + [""] * 8
DAY = 86_400_000


class Zipf:
    """Draws from some items, the first most often."""

    def __init__(self, items, offset=2):
        self.items = items
        self.weights = list(itertools.accumulate(1 / (rank + offset) for rank in range(len(items))))

    def one(self, rng):
        return self.some(rng, 1)[0]

    def some(self, rng, count):
        return rng.choices(self.items, cum_weights=self.weights, k=count)


class Catalogue:
    """Each product depends only on the seed and its number. The words' long tail grows with the size."""

    def __init__(self, size, seed):
        self.size, self.seed, self.taken = size, seed, set(SMALL_WORDS)
        rng = random.Random(seed)
        common = self.words(rng, 2000, [1, 2, 2]) + self.words(rng, 10_000, [2, 2, 3])
        self.common = Zipf(common, 12)
        self.names = Zipf(self.words(rng, int(8 * size**0.75), [2, 2, 3]), 500)
        self.kinds = Zipf([" ".join(self.common.some(rng, rng.choice([1, 2, 2, 3]))) for _ in range(600)], 5)
        self.brands = Zipf([" ".join(self.words(rng, rng.choice([1, 2]), [2, 3])) for _ in range(1500)], 5)
        self.traits = Zipf([" ".join(self.common.some(rng, rng.choice([1, 1, 2]))) for _ in range(4000)], 8)
        self.values = {
            name: Zipf(self.words(rng, count, [2]))
            for name, count in [("material", 60), ("style", 25), ("room", 12), ("features", 300), ("shipping", 4)]
        }
        self.values |= {"colour": Zipf(COLOURS), "seller": Zipf([f"seller-{number}" for number in range(1100)], 20)}
        self.towns = Zipf([(rng.uniform(26, 48), rng.uniform(-122, -70)) for _ in range(300)])
        small, idioms = Zipf(SMALL_WORDS), Zipf(IDIOMS)
        pieces = [small] * 40 + [self.common] * 36 + [self.traits] * 20 + [self.kinds] * 3 + [idioms]
        sentence = lambda: " ".join(rng.choice(pieces).one(rng) for _ in range(rng.randint(6, 17))).capitalize() + "."
        self.sentences = [sentence() for _ in range(60_000)]

    def words(self, rng, count, syllables):
        made = []
        while len(made) < count:
            parts = [rng.choice(ONSETS) + rng.choice(VOWELS) + rng.choice(CODAS) for _ in range(rng.choice(syllables))]
            if len(word := "".join(parts)) > 2 and word not in self.taken:
                self.taken.add(word)
                made.append(word)
        return made

    def sku(self, number):
        return f"W{number * 2_654_435_761 % 16**8:08X}"

    def product(self, number, revision=0):
        rng = random.Random(f"{self.seed} {number} {revision}")
        kind, brand, name = self.kinds.one(rng), self.brands.one(rng), self.names.one(rng)
        values = {field: choices.one(rng) for field, choices in self.values.items()}
        traits = self.traits.some(rng, rng.randint(1, 5))
        title = " ".join([name, *traits, kind, *[values["colour"]] * (rng.random() < 0.3)])
        opening = f"The {name} {kind} by {brand} is {traits[0]}."
        price = int(rng.lognormvariate(9.3, 1.1)) + 100
        variant = lambda: {
            "size": rng.choice(SIZES),
            "colour": self.values["colour"].one(rng),
            "price": price + 500 * rng.randrange(8),
        }
        return values | {
            "title": title.title(),
            "brand": brand.title(),
            "description": " ".join([opening, *rng.choices(self.sentences, k=rng.randint(3, 12))]),
            "category": kind,
            "maker": brand,
            "features": sorted(set(self.values["features"].some(rng, rng.randint(0, 6)))),
            "sku": self.sku(number),
            "family": f"family-{number // 4}",
            "price": price,
            "rating": rng.randint(10, 50) / 10,
            "sold": int(rng.paretovariate(0.8)) % 100_000,
            "listed": 1_600_000_000_000 + rng.randrange(1500 * DAY),
            "in_stock": rng.random() < 0.85,
            "place": self.place(rng),
            "variants": [variant() for _ in range(rng.randint(1, 5))],
            "label": f"{name} {kind}",
            # No two weights are the same, since ties fall in another order on each server.
            "completion": {"input": f"{name} {kind}", "weight": number * 2_654_435_761 % 2**24},
            "popularity": round(rng.paretovariate(1.2), 2),
        }

    def place(self, rng):
        lat, lon = self.towns.one(rng)
        return {"lat": round(rng.gauss(lat, 0.3), 5), "lon": round(rng.gauss(lon, 0.3), 5)}


class Shopper:
    """Makes up the parts of one request, with some product in mind."""

    def __init__(self, catalogue, rng):
        self.catalogue, self.rng = catalogue, rng
        self.product = catalogue.product(rng.randrange(catalogue.size))

    def words(self):
        """A kind of product, often with a word or two more of its title."""
        kind = self.product["category"].split()
        others = [word for word in self.product["title"].lower().split() if word not in kind]
        return " ".join(self.rng.sample(others, min(len(others), self.rng.choice([0, 1, 1, 2]))) + kind)

    def run_of(self, field, lengths):
        """Some words in a row."""
        words = self.product[field].lower().replace(".", "").split()
        length = min(len(words), self.rng.choice(lengths))
        start = self.rng.randrange(len(words) - length + 1)
        return " ".join(words[start : start + length])

    def misspelt(self):
        words = self.words().split()
        at = self.rng.randrange(len(words))
        cut = self.rng.randrange(1, len(words[at]))
        words[at] = words[at][:cut] + self.rng.choice(["", *"aeinrst"]) + words[at][cut + 1 :]
        return " ".join(words)

    def unfinished(self, text):
        *done, last = text.split()
        return " ".join([*done, last[: self.rng.randint(min(2, len(last)), len(last))]])
