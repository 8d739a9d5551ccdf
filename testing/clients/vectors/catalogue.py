"""A few listings, and a stand-in for a model that embeds them."""

import os

URL = os.environ["EPOCHAL_URLS"].split(",")[0]
DIMENSION = 384
# Their texts, kinds and prices. For "oak table", the first is the nearest and the last the furthest.
LISTINGS = [("oak table", "table", 90), ("oak chair", "chair", 40), ("long pine table", "table", 70), ("wool rug", "rug", 20)]
WORDS = ["oak", "table", "chair", "long", "pine", "wool", "rug"]


def embed(text: str) -> list[float]:
    places = [50 * WORDS.index(word) for word in text.split()]
    return [len(places) ** -0.5 if place in places else 0.0 for place in range(DIMENSION)]
