"""OpenSearch's Python client, used as its own guide uses it."""

import os
import unittest

from opensearchpy import ConflictError, NotFoundError, OpenSearch, Search, helpers

WOODS = ["oak", "pine", "teak"]
LISTINGS = 900


def listing(number):
    return {"title": f"{WOODS[number % 3]} table", "wood": WOODS[number % 3], "price": number}


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.client = OpenSearch(os.environ["EPOCHAL_URLS"].split(","), http_compress=True)
        self.index = f"python-{self._testMethodName}"
        self.addCleanup(self.client.close)
        self.addCleanup(self.client.indices.delete, index=self.index)

    def load(self):
        actions = ({"_index": self.index, "_id": number, "_source": listing(number)} for number in range(LISTINGS))
        self.assertEqual(helpers.bulk(self.client, actions, chunk_size=200), (LISTINGS, []))

    def test_documents(self):
        client, place = self.client, {"index": self.index, "id": "a/b"}
        self.assertTrue(client.ping())
        client.indices.create(index=self.index, body={"mappings": {"properties": {"title": {"type": "text"}}}})
        first = client.index(**place, body=listing(0), refresh=True)
        self.assertEqual(client.update(**place, body={"doc": {"price": 7}})["result"], "updated")
        self.assertEqual(client.get(**place)["_source"], {**listing(0), "price": 7})
        with self.assertRaises(ConflictError):
            client.index(**place, body={}, if_seq_no=first["_seq_no"], if_primary_term=first["_primary_term"])
        client.delete(**place)
        self.assertFalse(client.exists(**place))
        with self.assertRaises(NotFoundError):
            client.get(**place)

    def test_bulk_helpers(self):
        actions = [{"_index": self.index, "_id": number, **listing(number)} for number in range(LISTINGS)]
        self.assertTrue(all(ok for ok, _ in helpers.parallel_bulk(self.client, actions, chunk_size=50)))
        edits = [
            {"_op_type": "update", "_id": 1, "doc": {"price": "cheap"}},
            {"_op_type": "update", "_id": 2, "doc": {"price": 5}},
            {"_op_type": "delete", "_id": 3},
        ]
        results = helpers.streaming_bulk(self.client, edits, index=self.index, raise_on_error=False)
        self.assertEqual([ok for ok, _ in results], [False, True, True])
        self.assertEqual(self.client.count(index=self.index)["count"], LISTINGS - 1)

    def test_search_and_aggregate(self):
        self.load()
        self.client.indices.put_alias(index=self.index, name="python-shop")
        search = Search(using=self.client, index="python-shop").query("match", title="oak teak")
        search = search.filter("range", price={"lt": 7}).sort("-price")[:3]
        search.aggs.bucket("woods", "terms", field="wood.keyword")
        answer = search.execute()
        self.assertEqual((answer.hits.total.value, [hit.price for hit in answer]), (5, [6, 5, 3]))
        self.assertEqual([(it.key, it.doc_count) for it in answer.aggregations.woods], [("oak", 3), ("teak", 2)])

    def test_page_with_a_point_in_time(self):
        self.load()
        pit = self.client.create_pit(index=self.index, keep_alive="1m")["pit_id"]
        body, prices = {"pit": {"id": pit, "keep_alive": "1m"}, "sort": ["price"], "size": 250}, []
        while hits := self.client.search(body=body)["hits"]["hits"]:
            prices += [hit["_source"]["price"] for hit in hits]
            body["search_after"] = hits[-1]["sort"]
            self.client.delete(index=self.index, id=LISTINGS - len(prices))
        self.assertEqual(prices, list(range(LISTINGS)))
        self.assertTrue(self.client.delete_pit(body={"pit_id": [pit]})["pits"][0]["successful"])
