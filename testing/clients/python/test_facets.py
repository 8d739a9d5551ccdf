"""Faceted navigation with the DSL's `FacetedSearch`, which filters each facet by what is chosen in the others."""

import os
import unittest
from datetime import datetime

from opensearchpy import DateHistogramFacet, FacetedSearch, HistogramFacet, OpenSearch, RangeFacet, TermsFacet, helpers

CLIENT = OpenSearch(os.environ["EPOCHAL_URLS"].split(","))
LISTINGS = [
    {"title": "Oak table", "colour": "brown", "price": 120, "listed": "2025-01-05"},
    {"title": "Pine table", "colour": "white", "price": 60, "listed": "2025-03-09"},
    {"title": "Steel table", "colour": "white", "price": 300, "listed": "2025-03-20"},
    {"title": "Oak shelf", "colour": "brown", "price": 40, "listed": "2025-02-01"},
]


class Listings(FacetedSearch):
    using = CLIENT
    index = "faceted"
    fields = ["title^2", "*"]
    facets = {
        "colour": TermsFacet(field="colour"),
        "price": RangeFacet(field="price", ranges=[("cheap", (None, 100)), ("dear", (100, None))]),
        "hundreds": HistogramFacet(field="price", interval=100),
        "month": DateHistogramFacet(field="listed", calendar_interval="month"),
    }


class Facets(unittest.TestCase):
    def test_a_choice_narrows_the_hits_and_the_other_facets(self):
        types = {"title": "text", "colour": "keyword", "price": "integer", "listed": "date"}
        mappings = {"properties": {name: {"type": kind} for name, kind in types.items()}}
        CLIENT.indices.create(index="faceted", body={"mappings": mappings})
        self.addCleanup(CLIENT.indices.delete, index="faceted")
        helpers.bulk(CLIENT, LISTINGS, index="faceted", refresh=True)

        found = Listings("table", {"colour": "white"}).execute()

        self.assertEqual(sorted(hit.title for hit in found), ["Pine table", "Steel table"])
        self.assertEqual(list(found.facets.colour), [("white", 2, True), ("brown", 1, False)])
        self.assertEqual(list(found.facets.price), [("cheap", 1, False), ("dear", 1, False)])
        self.assertEqual([count for _, count, _ in found.facets.hundreds], [1, 0, 0, 1])
        self.assertEqual(list(found.facets.month), [(datetime(2025, 3, 1), 2, False)])
