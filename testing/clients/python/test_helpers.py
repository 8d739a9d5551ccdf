"""The helpers of OpenSearch's Python client that scroll, and its classes for documents."""

import os
import unittest

from opensearchpy import Document, IndexTemplate, Integer, Keyword, OpenSearch, Search, Text, helpers

LISTINGS = 2500


class Listing(Document):
    title = Text(term_vector="with_positions_offsets", fields={"raw": Keyword()})
    price = Integer()

    class Index:
        name = "helpers-listings"
        settings = {"number_of_shards": 1, "number_of_replicas": 0}


class HelpersTest(unittest.TestCase):
    def setUp(self):
        self.client = OpenSearch(os.environ["EPOCHAL_URLS"].split(","))
        self.addCleanup(self.client.close)
        self.addCleanup(self.delete_indexes)
        Listing.init(using=self.client)
        listings = (Listing(_id=price, title="oak table", price=price) for price in range(LISTINGS))
        helpers.bulk(self.client, (listing.to_dict(include_meta=True) for listing in listings), refresh=True)

    def delete_indexes(self):
        for index in self.client.indices.get(index="helpers-*"):
            self.client.indices.delete(index=index)

    def test_scan_sees_one_snapshot(self):
        prices = []
        for hit in helpers.scan(self.client, index=Listing.Index.name, size=300):
            if not prices:
                self.client.delete(index=Listing.Index.name, id=LISTINGS // 2, refresh=True)
            prices.append(hit["_source"]["price"])
        self.assertEqual(sorted(prices), list(range(LISTINGS)))

    def test_scan_in_order(self):
        search = Listing.search(using=self.client).sort("-price").params(preserve_order=True, size=700)
        self.assertEqual([hit.price for hit in search.scan()], list(reversed(range(LISTINGS))))

    def test_reindex_under_a_template(self):
        template = IndexTemplate("helpers", "helpers-copy*")
        template.document(Listing)
        template.save(using=self.client)
        self.addCleanup(self.client.indices.delete_template, name="helpers")
        cheap = {"query": {"range": {"price": {"lt": 1200}}}}
        self.assertEqual(helpers.reindex(self.client, Listing.Index.name, "helpers-copy", query=cheap), (1200, 0))
        self.client.indices.refresh(index="helpers-copy")
        copies = Search(using=self.client, index="helpers-copy").filter("term", title__raw="oak table")
        self.assertEqual(copies.count(), 1200)

    def test_init_again_changes_the_settings(self):
        index = Listing._index.clone()
        index.settings(max_result_window=20_000)
        index.save(using=self.client)
        self.assertEqual(len(Listing.search(using=self.client)[:15_000].execute()), LISTINGS)

    def test_delete_by_query(self):
        answer = Listing.search(using=self.client).filter("range", price={"gte": 100}).params(refresh=True).delete()
        self.assertEqual((answer.deleted, Listing.search(using=self.client).count()), (LISTINGS - 100, 100))

    def test_sniffing_finds_a_node(self):
        sniffer = OpenSearch(os.environ["EPOCHAL_URLS"].split(","), sniff_on_start=True)
        self.addCleanup(sniffer.close)
        self.assertEqual(sniffer.count(index=Listing.Index.name)["count"], LISTINGS)
