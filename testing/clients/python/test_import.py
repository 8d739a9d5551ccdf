"""`epochal import --from`, with the OpenSearch at PEER_URL as its source."""

import os
import subprocess
import unittest

from opensearchpy import OpenSearch, helpers

PEER_URL = os.environ.get("PEER_URL")
URLS = os.environ["EPOCHAL_URLS"]

DEFINITION = {
    "settings": {
        "number_of_shards": 3,
        "number_of_replicas": 0,
        "refresh_interval": "5s",
        "analysis": {
            "filter": {
                "starts": {"type": "edge_ngram", "min_gram": 2, "max_gram": 8},
                "same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]},
                "print": {"type": "fingerprint"},
            },
            "analyzer": {
                "typed": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "starts"]},
                "asked": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "same"]},
            },
        },
    },
    "mappings": {
        "dynamic_templates": [{"codes": {"match": "*_code", "mapping": {"type": "keyword"}}}],
        "properties": {
            "title": {"type": "text", "analyzer": "typed", "search_analyzer": "asked", "similarity": "boolean"},
            "on_sale": {"type": "date_range"},
            "seller": {"dynamic": True, "properties": {"since": {"type": "date", "format": "dd/MM/yyyy"}}},
        },
    },
    "aliases": {"moved-live": {"is_write_index": True}, "moved-cheap": {"filter": {"range": {"price": {"lt": 9}}}}},
}


def listing(number):
    source = {"title": ["Café table", "Green sofa"][number % 2], "price": number, "shelf_code": f"s{number % 7}"}
    source |= {"on_sale": {"gte": "2025-01-01"}, "seller": {"since": f"{1 + number % 28:02}/03/2024"}}
    return {"_index": "moved", "_id": number, "_source": source, "_version": 5 + number, "_version_type": "external"}


def run_import(*options):
    command = [os.environ["EPOCHAL"], "import", "--from", f"{PEER_URL}/moved", "--url", URLS, *options]
    return subprocess.run(command, capture_output=True, text=True)


@unittest.skipUnless(PEER_URL, "it needs an OpenSearch")
class Import(unittest.TestCase):
    def test_an_index_is_copied_once_its_obstacles_are_accepted(self):
        peer = OpenSearch(PEER_URL)
        epochal = OpenSearch(URLS.split(","))
        peer.indices.create(index="moved", body=DEFINITION)
        self.addCleanup(peer.indices.delete, index="moved")
        helpers.bulk(peer, map(listing, range(4500)), refresh=True)
        peer.indices.put_settings(index="moved", body={"blocks.write": True})

        refused = run_import()
        named = [line.split(":")[0] for line in refused.stderr.splitlines() if line.startswith("Cannot take")]
        obstacles = ["filter print", "field on_sale", "similarity of field title", "alias moved-cheap"]
        self.assertEqual(named, [f"Cannot take {it}" for it in obstacles], refused.stderr)
        self.assertEqual(refused.returncode, 1)
        self.assertFalse(epochal.indices.exists(index="moved"))

        copied = run_import("--skip-unsupported")
        self.assertEqual((copied.returncode, copied.stdout), (0, "Imported 4500 documents into moved.\n"), copied.stderr)
        self.addCleanup(epochal.indices.delete, index="moved")
        self.assertEqual(peer.indices.stats(index="moved", metric="search")["_all"]["total"]["search"]["scroll_current"], 0)

        def answer(server, query):
            search = {"query": query, "sort": ["price"], "size": 5000, "version": True}
            found = server.search(index="moved-live", body=search | {"aggs": {"a": {"terms": {"field": "shelf_code"}}}})
            return found["hits"], found["aggregations"]

        since = {"range": {"seller.since": {"gte": "20/03/2024"}}}
        for query in [{"match_all": {}}, {"match": {"title": "caf"}}, {"match": {"title": "couch"}}, since]:
            self.assertTrue(answer(epochal, query) == answer(peer, query), query)
        epochal.index(index="moved-live", body={"aisle_code": "a1"})
        fields = epochal.indices.get_mapping(index="moved")["moved"]["mappings"]["properties"]
        self.assertEqual(fields["aisle_code"], {"type": "keyword"})
        self.assertNotIn("on_sale", fields)
